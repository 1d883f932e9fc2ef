# A parallel dump failed behind the reader

**How it showed.** Two tables without a key were granted to clients while `pg_dump -j2` ran. Six of fewer than 150 dumps failed with "could not obtain lock". Found by a tester (a model) of the operator's tools.

**Cause.** Such a table needs `REPLICA IDENTITY FULL`, and the reader queued for its exclusive lock for 20 ms of each second. The dump's leader held it throughout. A worker takes its own lock with `NOWAIT`, which fails behind any waiter.

**Fix.** The reader leaves a table alone while a session named `pg_dump` holds it, or a transaction that already held it 100 ms before. A short wait behind those would hardly succeed. A first fix also counted predicate locks, which outlast their commit and block nobody, as another tester (a model) found.

**Cost.** One read of `pg_locks` in each pass that has a table to alter. A dump under another application name can still meet one wait, in the 100 ms after the reader first sees it.

**Test.** `TestNothingQueuesBehindADump` and `TestAPredicateLockHoldsNoTableBack`.
