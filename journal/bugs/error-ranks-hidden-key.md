# Errors listed a view's rows in the order of its hidden key

**Found by** a model, while it gave [hidden rows a keyed hash](../hidden-orders.md). Release 0.3.0 has it too.

**How it showed.** `SELECT choice::int FROM ballots WHERE strpos($1, choice) = 0` fails on the ballot of the least voter, and quotes it. Twelve subscriptions gave all twelve ballots by voter.
PostgreSQL gives them in the order in which they are stored.

**Cause.** The hash orders results, but operators meet rows in the order of a key or an index, and the first failure ended the work.

**Fix.** In a query that reads a row with hidden columns, each operator goes through all of its input, and fails with the least error (`window/leasterror.go`).
A read in an order stops after the rows that tie with the first failure. `EXISTS`, `min` and `max` stop early, so they follow the hash if a row can fail.

| option | why not |
|---|---|
| Leave the value out of the message | Two kinds of error in a `CASE` still compare two rows for each subscription. One code for all would differ from PostgreSQL's. |
| Read in the order of the hash wherever a row can fail | Nearly any arithmetic can, so most views would need an index for each probe. Groups and partitions sort again. |
| Run the plain executor after a failure | It knows nothing of a user's limits on memory and time. |
| Drop each failing row, and go on to the end of the query | What stands behind a failed guard would then run. |

**Cost.** Such a query fails no sooner than its first failing operator would have finished, and gets `54000` if that is past a limit. Queries that succeed pay one comparison for each row.
As with timing, which of two limits a query meets first can still depend on the order of the rows.

**Tests.** `TestAnErrorRanksNothingHidden` wants one error for 231 queries, whichever voters the ballots have. `TestWhetherAnyHiddenRowPassesRanksNothing` covers `EXISTS`.
