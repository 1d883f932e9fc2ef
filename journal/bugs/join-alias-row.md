# The whole row of a join's alias

**How it showed.** For an unmatched row of `c LEFT JOIN (a JOIN b USING (k)) j`, `to_json(j)` was NULL, where PostgreSQL 15 gives a row of NULLs. On 18, a view of
`SELECT json_agg(t) FROM (a JOIN b USING (k)) t` gave `42P01`. A tester (a model) found both.

**Cause.** PostgreSQL 15 turns such a row into `ROW` of its columns, as 18 does for a `USING` alias. And 18 prints that view with the names of tables that the alias hides, which is not valid SQL.

**Fix.** Those rows are no longer made NULL: for a join's alias before version 16, and for a `USING` alias always. Only 15 and 18 were run. The view is refused with `0A000`. It costs nothing.

**Test.** `TestThePaddedRowOfAJoinsAlias` and `TestAViewThatAggregatesOverAJoinsAliasIsRightOrRefused`.
