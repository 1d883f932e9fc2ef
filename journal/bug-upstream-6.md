# Under an owner's login, any large migration on the server reset everyone

**How it showed.** Creating 50 tables in another database reset every subscription as `roles`.

**Cause.** The watching session fell behind the queue of invalidations and dropped all its caches, so every role's probe fired.

**Fix.** Two probes for names that no role can have show that. Only what attributes bear on is then doubted, and only if rows were written in that tick.

**Cost.** Under such a login, readers of tables with row security are still reset if rows were written just then. Nothing else shows that an attribute was not switched and switched back.

**Test.** `TestDroppedCachesDoubtOnlyRowSecurityAndOnlyAroundWrites`.

**Open.** After an outage such a login has no evidence at all, since `pg_roles` shows no versions: `TestAnOutageDisturbsNobodyWithoutTheRolesVersions`.
