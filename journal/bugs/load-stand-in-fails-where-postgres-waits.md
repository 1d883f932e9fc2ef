# The stand-in failed statements that PostgreSQL lets wait

**Found by** a tester (a model) of load and concurrency.

| showed | cause | fix |
|---|---|---|
| A writer beside a waiting `ALTER TABLE` got `40P01`. | Any cycle was a deadlock, even one in which only the queue held a request back. | A request in the cycle that the holders admit passes the queue. Letting shared requests always pass would starve migrations. |
| The delete of a parent, whose last child was being deleted, got `23503`. | The committed child was read without a lock. | The child is locked as by `FOR KEY SHARE`, and looked for again. `RESTRICT` and deferred keys share that code. |

**Cost.** None but the waits.

**Tests.** `beside-migrations.sql` in `pgwire`'s `TestScripts`, with answers recorded from PostgreSQL 18, and `TestAReaderPassesTheQueueToBreakACycle`.
That has the former steps of `TestDeadlocks`' case "through a queue", which demanded the wrong `40P01`. The case is now a true deadlock.
