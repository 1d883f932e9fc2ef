# Under an owner's login, any large migration on the server reset everyone

**Found by** a review of 5b3f869, by models.

**How it showed.** Creating 50 tables in another database reset every subscription as `roles`.

**Cause.** The watching session fell behind the queue of invalidations and dropped all its caches, so every role's probe fired.

**Fix.** Two probes for names that no role can have show that. Only what attributes bear on is then doubted, and only if rows were written in that tick.

**Cost.** Under such a login, readers of tables with row security are still reset if rows were written just then. Nothing else shows that an attribute was not switched and switched back.

An outage counted the same way: it reset those readers if rows were written during it. In both cases, so does [a stranger's transaction after a heartbeat](passing-setting.md#roles-attributes-had-the-same-hole).

**Test.** `TestDroppedCachesDoubtOnlyRowSecurityAndOnlyAroundWrites`, `TestARestartWithoutWritesDisturbsNobody`.

A new reader now [searches the physical log](../retracing.md) for a change to a role. One change is no reason, and nor is a membership or a setting:
it takes [a version of a role's row that came and went](../the-trail.md). `TestRolesThatNobodyWatchedAreDoubtedOnlyIfOneChangedTwice` shows that.

**Open.** If that search fails or finds such a version, such a login has no other evidence after an outage amid writes: `TestAnOutageDisturbsNobodyWithoutTheRolesVersions`. `ALTER ROLE … BYPASSRLS` and its undoing write only to `pg_authid`, which the login may not read. `pg_roles` is a view, with no `xmin`. The logical log leaves those transactions out, and invalidations reach only sessions that are open. The table's statistics are written late, also count passwords, and are lost in a crash. With `pg_read_all_data` the reset does not happen.
