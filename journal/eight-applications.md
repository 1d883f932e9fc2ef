# Eight more applications

Topic: SQL and plans

## The problem

The target is that 97% of ordinary applications' queries work, and all their policies. The features so far came from five applications, so those could not measure it.

## Method

We loaded the schemas of eight others into PostgreSQL 18, and ran `fanlight check`. The queries are each `SELECT` in their SQL files, each view, and a call of each function whose
text shows no write, if PostgreSQL prepares it. This plans them and compares no answers. Queries that an ORM or PostgREST would build are missing. Four schemas loaded with errors, 40 in all.

| application | queries | work | read policies that work |
|---|---|---|---|
| listmonk | 50 | 44 | has none |
| Basejump | 15 | 13 | 8 of 8 |
| Hatchet | 369 | 314 | has none |
| GoAlert | 98 | 82 | has none |
| Minder | 94 | 90 | has none |
| Chatbot UI | 5 | 5 | 42 of 42 |
| Artifact Hub | 52 | 47 | has none |
| Research Software Directory | 155 | 138 | 91 of 91, with 64 more for roles that were not checked |
| all | 838 | 733, 87% | 141 of 141 |

| first cause of a refusal | queries |
|---|---|
| system catalogs and `version()`, mostly to maintain partitions or dump the schema | 49 |
| materialized views | 16 |
| `EXECUTE` | 9 |
| writes, locks and random values that the selection missed | 9 |
| a cast to `bit(n)`, mostly to take the time out of a UUID | 7 |
| a range type of the application's own | 5 |
| a cast of a row to a composite type that is no table's | 4 |
| an ICU collation that orders numbers | 3 |
| `FOREACH … SLICE`, `ts_rewrite`, `ts_debug` | 3 |

Without the first and the fourth, which are seldom for a subscription, 733 of 780 work. That is 94%, so the target is missed either way.

## What was added

`ts_filter` and `uuid_send` gained two queries, from 731. We had expected five of `uuid_send`, and four of those then met the cast to `bit`.
`json_to_record` and its kin, `(row).*`, casts to a table's row, `digest`, `hmac` and `pg_size_pretty` came from cc7ecc0e, and gained none here. PostgREST and PostGraphile emit the first three.

A view or a policy that makes a table's row is refused. Its printed text lists the columns by position, and we did not show that it is described again when the table loses one that it does not read.

## Next

Materialized views are the largest cause among ordinary reads. Their changes are not in the log, so a node would have to copy one after each refresh. Composite types' fields, `pg_has_role` and
`session_user` exist in cc7ecc0e, and need more in the catalog document.
