# Applications that were written blind

Our tests use the SQL that we thought of, so they cannot say what a new user meets. A model that had not read `docs/sql.md`,
`docs/functions.md` or the planner wrote three applications, in the styles of the Supabase, PostgREST and PostGraphile guides.
It had read `docs/settings.md`, and the list of features that had just been asked for, such as recursion, ranges and search.
They are in `testdata/applications`, and `go test ./e2e/applications -v` prints the figures.

There are 47 tables, not counting partitions, of which 43 have policies. Each application has four users, and 10 or 11 transactions that change data
and access. Every user subscribes to every query, and each answer is compared with PostgreSQL's after each transaction.

## Runs

Both were on PostgreSQL 18. The first was at commit a8b8e02.

| application | tables whose policies are accepted, first | last | queries accepted, first | last |
|---|---|---|---|---|
| Supabase | 15 of 15 | 15 | 5 of 24 | 24 |
| PostgREST | 14 of 15 | 15 | 0 of 23 | 23 |
| PostGraphile | 13 of 13 | 13 | 15 of 22 | 22 |
| all | 42 of 43 | 43 | 20 of 69 (29%) | 69 |
| captured from PostGraphile, later | | | 34 of 37 | 37 |

In the first run, all 944 live answers that were not refusals, errors included, equalled PostgreSQL's. In the last, all 4,760 did, and 665 of those had just changed.

The last run is no longer blind: we fixed what the first one found. The first run of the captured queries, 92%, is the better guess at what
another application would meet, and even those were over a schema that we had by then seen.

## What the first run found

| queries | cause | outcome |
|---|---|---|
| 38 | Every query of PostgREST ends with `current_setting('response.headers', true)`, and a setting that nothing maps is refused. | fixed |
| 3 | PostGraphile 4 passes a subquery's row to a computed column's function. | fixed |
| 1 | `(row).*` | fixed |
| 1, and the policy | `ltree` | fixed |
| 5 | `money::numeric` twice, `hstore` inside JSON, `point`, `pg_size_pretty` | fixed, but one of them then met the next line |
| | a field of a column of a composite type | fixed, for 3 queries with the captured ones |
| 1 | Our own mistake: PostgREST puts its schema on the search path, and without that PostgreSQL failed too. | The schema now sets the path. |

**The refusal hid wrong answers.** With the two settings mapped by hand, three RPC calls lost the order that their functions gave,
so a search was no longer ranked. That was 90 of 1,104 answers of the Supabase application. We carried over the order of the first item of `FROM` only, and PostgREST
puts the arguments there. Comparing rows as sets would have missed it, so this test compares order unless a query says that it has none.

## Choices

- **The two settings.** Telling users to map them would have worked with no code, but every PostgREST user would have met the refusal first. Taking any
  unmapped setting as unset could make a policy show too much. So only these two are unset, and only in the subscriber's own SQL.
- **The order.** Appending every lateral item's order would put a key from another table behind that of an indexed `LIMIT`. So an order is appended
  only after items that read no table. The first attempt assumed that `unnest` and its kin already had an explicit order. They have only
  an identity, so their ordinality is now added as a key. `VALUES` with several rows has no such column, and passes on no later order.
- **Real servers.** The PostGraphile queries from memory proved close to the captured ones, which found no new cause. One of those has no `ORDER BY` and
  differed only in order, so it is marked `any`. We had no PostgREST server, so its SQL is from memory alone.
