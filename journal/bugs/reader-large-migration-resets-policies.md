# Under an owner's login, one large migration reset readers of tables with row security

**Found** by a tester of the reader. One transaction made 183 partitions that nobody read, and a reader of another table got the reset `roles`.

**Cause.** So large a commit empties the session's caches, so the roles' probes cannot tell. The migration itself then counted as a stranger that may have switched an attribute back.

**Fix.** A [lone look](record-open-grant-resets.md) needs no probe: one transaction's change to an attribute shows in the role's version. The cost is there too.
With a second commit that may have changed the catalogs, it is [as before](upstream-6.md).

**Test.** `TestOneMigrationThatDropsAllCachesDoubtsNoRole`.
