# Small differences from PostgreSQL's SQL

**Found by** a tester (a model) of the SQL engine.

| how it showed | cause | fix |
|---|---|---|
| A column that holds a table's whole row had the type `record`. | The binder knew the table, and the result's type did not. | The result's type has the table's name. |
| `variance` of numerics near 1e131071 gave `22003`. | Squares and their sum had to fit a numeric. | They are integers of any size, and only the result has to fit. |
| A function that calls itself gave `54001`, even if it would end. | Functions are expanded while a query is planned. | It is refused with `0A000` and its name. A cycle of views gives `42P17`. |
| `GROUP BY` a replica identity was accepted. The primary key was not, of such a table or of a partitioned one. | The catalog had only the key that the log uses. | It has the primary key too, where that may be another. The determined columns become keys of the group, so no result depends on its being unique. |

**Cost.** The catalog has a field more. Recursion is still not run.

**Test.** `extremes.sql` in `TestAnswers`, `TestRecursionIsNamed`, and `primary.sql` in `TestAnswersOnPostgres`.
