# A merging connection crashed its node at a migration

**How it showed.** A tester (a model) of the core found it. A connection with `merge` had a result of 5,000 rows held back. One commit altered that table and made another of its queries fail, and the node panicked. No release had it.

**Cause.** A costly merged step was made as soon as a window had failed. Amid a migration, some subscriptions have no window at that moment.

**Fix.** The step is made in `scope.send`, when each subscription has its window again or is parked.

**Cost.** None.

**Test.** `TestAMigrationFailsOneQueryWhileALargeResultIsHeldBack`.
