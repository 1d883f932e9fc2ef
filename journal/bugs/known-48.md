# A busy new table without a key leaves its readers stale

**Partly fixed. Found by** a tester of the operator's tools, [with a partition](../waiting-tables.md).

**Cause.** Publishing it takes `REPLICA IDENTITY FULL`, and so an exclusive lock, for which the reader queues only 20 ms. Only `status` named the table and the remedy.

**Fix.** The wait ends. After 2 minutes its queries get `55000` with the remedy, as for [a copy that starves](known-49.md). They go on waiting behind a dump, a restore or one long transaction, since those end by themselves.

**Cost.** Subscriptions that a later quiet moment would have saved must be opened again.

**Narrowed.** Once in 5 s, the reader queues for one such table for the 100 ms that the manual allows, in place of 20. So overlapping queries of up to that length no longer keep it out (`TestATableWithoutAKeyIsPublishedAmidShortQueries`).
Queries of that table can then wait 100 ms, as rarely. Watching for a moment when all holders are about to end would serve longer ones, but takes `pg_locks` many times a second on a busy server.

**Open.** Amid longer queries the table stays unpublished. A longer wait for the lock would hold up the application's queries. Publishing its inserts alone needs no identity, but its updates would then leave no trace in the stream.

**Tests.** `TestQueriesStopWaitingForAKeylessTableThatIsNeverFree`. `TestABusyTableWithoutAKeyIsPublished` is expected to fail.

**Weighed again, and not built.** While some query always holds the table, an exclusive lock can only be had by making the next one wait. A direct write of `pg_class` needs no such lock, but takes a superuser and skips PostgreSQL's own checks.
Inserts alone would need a third publication, with [the troubles of a spare one](known-1.md), and a missed update would be a wrong answer where this is a delay.
