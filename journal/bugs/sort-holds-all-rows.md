# The first three rows of a large table were refused

**Found by** the [mixed load](known-44.md), which a model ran.

**How it showed.** On PostgreSQL 18, with a `GOMEMLIMIT` of 1 GiB. `logs` has 400,000 rows of 1 KB and no key, and `narrow` 2 million with one. Each query has `LIMIT 3`, and ran once on three busy cores.

| Order | Before | After, equal to PostgreSQL's |
|---|---|---|
| `logs` by `md5(body)` | `54000` | 4.4 s |
| `logs` by `id % 1000, id` | `54000` | 2.1 s |
| `logs` by a column of two values | `54000` | 4.0 s |
| `logs` in no order | `54000` | 2.1 s |
| `narrow` by `a * 3 + b DESC, id` | `53000` | 4.4 s |

**Cause.** A limit holds all its input unless a scan gives its order, and then all rows that tie. A table without a key has nothing to break ties, and keeps its unread columns.

**Fix.** A window that has no room is computed again with a `firstOp` under each limit that stands on one table. That looks at every row and keeps the first, with 256 KiB to spare. What fitted before runs as before.

**Cost.** Such a start first fills its user's limit. When the spare rows are used up, that commit reads all rows again. A sort of a join, or with a subquery in its columns or order, still holds its input.

**That input is counted.** A lead said that it was not. A node of 1 GiB got twelve sorts of joins, views and subqueries, over 2 million narrow rows or 1 GB of wider ones, some under a policy. They came one at a time, and then 24 at once.
It lived, with a peak of 637 MiB. Alone, two were answered, six got `54000` and three `53000`. One, by a value of 500 kB, had no answer within 30 s, and was answered later.

**Wrong guess.** That emptying a keyless table's unread columns would do. It would only have moved the bound to where `narrow` meets it.

**Tests.** `TestASortOfMoreThanItsUserMayHoldIsAnswered` and `TestASortThatOutgrowsWhatItsUserMayHoldGoesOn`. Two of `TestRandomQueries`'s seeds use the operator wherever it can stand.
