# A column that cannot matter did not have to be grouped

**How it showed.** `SELECT b OR true FROM t GROUP BY id > 1` was answered, where PostgreSQL gives `42803`. Found by a tester (a model) of the SQL engine.

**Cause.** Binding simplifies an expression before the query is grouped, so `b` was gone by then.

**Fix.** A query notes the columns that it names outside aggregates. One that no key names, and no primary key determines, gives `42803`.

**Cost.** None.

**Open.** Such a column still passes if a key's expression names it too, as in `SELECT id = 7 OR true … GROUP BY id > 1`, or if only a subquery names it. The rows are right.
An exact rule must match keys that are spelled in another way before either is simplified. A mistake there would reject valid queries, so the rule is the lenient one.

**Test.** `ungrouped.sql` in `TestAnswers`. `TestUngroupedColumnsThatStillPass` is expected to fail.
