# A scalar subquery with * had no name

**How it showed.** `SELECT (SELECT * FROM w)` gave a column with an empty name, where PostgreSQL gives that of `w`'s column. Found by a model that compared queries with PostgreSQL.

**Cause.** The name was read from the text, which does not tell what `*` stands for.

**Fix.** An item of a select list is named once it is bound.

**Cost.** None.

**Test.** `expressions.sql` in `TestAnswers`.
