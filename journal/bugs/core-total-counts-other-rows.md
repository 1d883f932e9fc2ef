# A subquery that a plan computes twice chose other rows each time

**Found by** a tester (a model) of the core.

**How it showed.** Over a `DISTINCT ON` with a tie and no readable key, `count(*) OVER ()` was 0 beside a row. A `FULL JOIN` doubled one row and lost another.

**Cause.** That of [a `WITH` query that is read twice](core-with-read-twice-mixes-rows.md), where the planner makes the copy.

**Fix.** The binder notes all columns that are read above each window, wherever it stands, and each use ties by those. A repeated limit over a table without a key does too.

**Cost.** One more pass over a statement that has a window, a full join or grouping sets.

**Test.** `TestASubqueryThatIsComputedTwiceChoosesTheSameRows`.
