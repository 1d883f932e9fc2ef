# Two readers of one `WITH` query saw different rows

**Found by** a tester (a model) of the core.

**How it showed.** A `DISTINCT ON` with a tie was read twice in a view. One reader took the accepted row and the other the rejected one, so the rejected technician got a job's secret.

**Cause.** Each reader gets a copy of the query. Where the key is hidden or missing, rows tie by the columns that are taken from them, and each copy had its own.

**Fix.** `bind/copies.go` pairs the limits, windows and groups of the copies. Once the statement is bound, each pair gets one list: the key and the other columns that all copies show, and a hash of the rest that is read.
The union of the needs was the first plan. It is not enough, since a view discloses a column only in the copy that it selects it from.

**Second fix.** Three ways were left.

| left | now |
|---|---|
| A union or partitions without a key [had no shared ties](refix-ties-pass-union-sides.md). | They have, after [the number of the side](refix-ties-still-wrong.md). |
| Rows that differ only in a column whose computation can fail tied by each copy's needs. | They tie by what it is computed from (`bind/digest.go`). To compute it would raise one reader's errors in another. |
| `(SELECT a FROM x LIMIT 1), (SELECT b FROM x LIMIT 1)` chose outside the copies. | Limits, windows and lists that each take a copy's rows alone are paired too. |

Generated views that nest such queries, 1,500 a run, then showed that the first version missed a lateral union's outer columns, grouping sets, a limit above a limited copy, and keys that become secret in one copy once the view is bound.
`TestTwoReadersOfLateralRowsSeeTheSameRows` has most of those. The generator is not in the suite.

To compute the query once was not tried, since no condition could then enter it, and it would hold all its rows.

**Cost.** Such a copy reads its twins' columns too.

**Tests.** `TestAllReadersOfAWithQueryOrAGroupSeeTheSameRows`, `TestTwoReadersOfAUnionWithoutAKeySeeTheSameRows` and `TestTwoReadersOfColumnsThatCanFailSeeTheSameRows`.
