# A column that cannot matter did not have to be grouped

**How it showed.** `SELECT b OR true FROM t GROUP BY id > 1` was answered, where PostgreSQL gives `42803`. Found by a tester (a model) of the SQL engine.

**Cause.** Binding simplifies an expression before the query is grouped, so `b` was gone by then.

**What failed.** A query noted the columns that it names outside aggregates, and gave `42803` for one that no key names. That also refused valid queries, such as
`SELECT sum(id) FROM people` in a database with a function of its own named `sum`. `TestAnswersOnPostgres` showed it, and it was undone.

**Open.** The rows of such a query are right, but PostgreSQL refuses it. An exact rule must know which calls are aggregates, and match keys that are spelled in another way, before either is simplified.

**Test.** `TestUngroupedColumnsThatStillPass` is expected to fail.
