# Small differences from PostgreSQL's SQL

**Found by** a tester (a model) of the SQL engine.

| how it showed | cause | fix |
|---|---|---|
| A column that holds a table's whole row had the type `record`. | The binder knew the table, and the result's type did not. | The result's type has the table's name. |
| `variance` of numerics near 1e131071 gave `22003`. | Squares and their sum had to fit a numeric. | They are integers of any size, and only the result has to fit. |
| A function that calls itself gave `54001`, even if it would end. | Functions are expanded while a query is planned. | It is refused with `0A000` and its name. A cycle of views gives `42P17`. |
| `GROUP BY` a replica identity was accepted. The primary key was not, of such a table or of a partitioned one. | The catalog had only the key that the log uses. | It has the primary key too, where that may be another. The determined columns become keys of the group, so no result depends on its being unique. |
| `ARRAY[x]` and `array_agg(x)` of an `inet[]` quoted it as one element. | An array of an opaque type is held as text. | It is refused with `0A000`. |
| `e'\xff'`, `float(99)` and an impossible frame gave `42601`. | The parser's library leaves out an error's code. | The message picks the code. |
| On the stand-in, psql showed no rows for `SELECT FROM t`. | No columns was taken for no result, and so not described. | The two are told apart. |

**Cost.** The catalog has a field more. Recursion is still not run.

**Test.** `extremes.sql` in `TestAnswers`, `TestRecursionIsNamed`, `primary.sql` and `dimensions.sql` in `TestAnswersOnPostgres`, `columns.sql` in `TestScripts`, and `TestRowsWithoutColumnsAreDescribed`.
