# A column that cannot matter did not have to be grouped

**How it showed.** `SELECT b OR true FROM t GROUP BY id > 1` was answered, where PostgreSQL gives `42803`. Found by a tester (a model) of the SQL engine.

**Cause.** Binding simplifies an expression before the query is grouped, so `b` was gone by then.

**Fix.** The binder keeps each expression as it is written, with what each part was bound to. A grouped query checks those too. A part is a key if it is written like one,
or is bound alike and has the same constructs that binding may dissolve, such as `NOT`, a subquery or a call of the application's function.
Two needless errors went with it: a primary key now determines columns behind a join's alias, and `(t).a` is `t.a` on the padded side of a join.

Of 34,953 generated grouped queries, 5,010 were answered where PostgreSQL 18 gives `42803`, and 148 still are. Another 148 got a needless `42803`, and 7 still do.
No query that both answered is refused. What was left is in [group-keys](group-keys.md).

`TestAgainstPostgreSQL` then found one more, in seeds 71079, 71578 and 71759: a column that `FULL JOIN … USING` merges is an expression, so a subquery may not read it as a key. That test failed at any error,
since its queries are meant to be valid. It now counts `42803` from both sides among the refusals, of which it allows one in a thousand.

**What failed.** An earlier fix noted columns by the clause in hand. To learn whether `sum(id)` is an aggregate, beside a function of that name, the binder binds
the arguments outside one, so it refused valid queries. That trial now leaves no trace.

**Cost.** One small record for each expression while a query is planned. Not measured.

**Test.** `ungrouped.sql` in `TestAnswers`, and `overloads.sql` in `TestAnswersOnPostgres`.
