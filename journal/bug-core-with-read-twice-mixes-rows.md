# Two readers of one `WITH` query saw different rows

**Found by** a tester (a model) of the core.

**How it showed.** A `DISTINCT ON` with a tie was read twice in a view. One reader took the accepted row and the other the rejected one, so the rejected technician got a job's secret.

**Cause.** Each reader gets a copy of the query. Where the key is hidden or missing, rows tie by the columns that are taken from them, and each copy had its own.

**Fix.** `bind/copies.go` pairs the limits, windows and groups of the copies. Once the statement is bound, each pair gets one list: the key and the other columns that all copies show, and a hash of the rest that is read.
The union of the needs was the first plan. It is not enough, since a view discloses a column only in the copy that it selects it from.

**Cost.** Such a copy reads its twins' columns too. Rows that differ only in a column whose computation can fail still tie by each copy's own needs.

**Open.** So do those of [a union or partitions without a key](bug-refix-ties-pass-union-sides.md), as `TestTwoReadersOfAUnionWithoutAKeySeeTheSameRows` shows. To try: put the shared ties after the number of the side.

**Test.** `TestAllReadersOfAWithQueryOrAGroupSeeTheSameRows`.
