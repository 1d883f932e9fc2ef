# On the stand-in, a cascade that waited for a migration went by the old keys

**Found by** a tester (a model) of load and concurrency.

**How it showed.** A cascading `DELETE` waited for a migration two levels down. It then deleted rows through a key that had been dropped, left an orphan under a new key, or ended the session over a dropped table.

**Cause.** An action is a nested statement. It waited, and started again alone under the new catalog, while the outer one followed its writes with the old catalog.

**Fix.** If the catalog has moved when an action returns, the whole statement starts again, and keeps its locks. Locking all tables that actions can reach beforehand lost, since it waits where PostgreSQL does not.

**Cost.** Any migration that commits during a cascade repeats it.

**Test.** `beside-migrations.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18. All three cases failed before the fix.
