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

## Thirteen more

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. Materialized views were left out.*

We then took nine that we had not used, and four more once the first fixes were in. An ORM's queries are what PostgreSQL logged while the application's own tests or query functions ran, one for each shape.
For Supabase's we put each table, view and reading function that `authenticated` may use into our own copy of PostgREST's wrapper, since we had no PostgREST to run. So no embedded resource is among them.
Queries on system catalogs and evident writes are left out. Settings such as `request.headers` were mapped, as the refusal advises. Without that, Community Platform has no policy that works.

| application | source | queries | work before | after | policies | work before | after |
|---|---|--:|--:|--:|--:|--:|--:|
| Redmine | Rails | 551 | 549 | 550 | | | |
| HyperKitty | Django | 72 | 72 | 72 | | | |
| Umami | Prisma, and SQL | 269 | 269 | 269 | | | |
| Kan | Drizzle | 99 | 99 | 99 | | | |
| SSOReady | sqlc | 76 | 76 | 76 | | | |
| Pagila | views, functions, examples | 30 | 19 | 24 | | | |
| Graphile Starter | functions | 10 | 7 | 10 | 7 | 7 | 7 |
| Atomic CRM | Supabase | 24 | 23 | 24 | 11 | 11 | 11 |
| Capgo | Supabase | 285 | 144 | 266 | 62 | 32 | 61 |
| those nine | | 1,416 | 88.8% | 98.2% | 80 | 50 | 79 |
| dbdev | Supabase | 32 | 21 | 30 | 10 | 10 | 10 |
| Pawtograder | Supabase | 328 | 296 | 305 | 222 | 222 | 222 |
| Community Platform | Supabase | 79 | 77 | 79 | 42 | 42 | 42 |
| Recogito | Supabase | 74 | 72 | 73 | 45 | 45 | 45 |
| those four | | 513 | 90.8% | 94.9% | 319 | 319 | 319 |

That is 97.3% in all, on a set that we then fixed for, so it does not show the target on another. Two more of Capgo's policies were refused before, and now count as unused. Three of Graphile's calls take
a row as a parameter, which is planned but then refused unless it is NULL. Six schemas loaded with errors, 229 in all, so some of their objects are missing.

We had expected ORMs to be the risk. They lost two queries of 991, both Rails asking about the server. The causes were in helpers: one that [only logs](../internal/sql/planner/bind/inert.go),
`session_user`, and behind those [plans that grew exponentially](compact-plans.md). Of the 52 that remain, about 20 write, lock or draw random values in a function that they call.

We also ran the first nine on a node, over fixtures or random rows, beside PostgreSQL 18. Of 1,397 queries, 38 were refused at that time. 882 gave the same rows, 445 were empty on both, 12 gave the same error,
and 16 had the same characters in another order, as an unordered `json_agg` does. Four differed: two show `now()`, one has a `LIMIT` without an order, and one repeats a key in `jsonb_object_agg`.
Random rows seldom pass Capgo's policies, so that says little about those.

## How the rest was added

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. Materialized views were left out.*

| feature | how | assumes |
|---|---|---|
| [Materialized views](materialized-views.md) | | |
| Composite types | Tables still hold the text, which is read where a query looks inside. So no stored format changes. | A change of the type's fields copies its tables again, as it already did. |
| Your own ranges | The same, with `numrange`'s functions, which work on any bounds. | No canonical function, and the default order. |
| Your own aggregates | `array_agg`, and a loop over that. | |
| `EXECUTE` | The text is folded while planning, once for each outcome of its `CASE`s. | A text made of a subscriber's literals may do what it could on PostgreSQL, but may not read a fixed setting. |
| `pg_has_role`, `session_user` | Worked out while planning. | Under a login that cannot read `pg_authid`, nobody is a superuser only during an outage. The answer for that span would be false where it was true. |

## What a review found

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. Materialized views were left out.*

A reviewer who wrote none of it compared about 280 statements with PostgreSQL 18, and kept 35 subscriptions on a node through 31 migrations of types, aggregates and roles.
Those gave the right rows. The statements showed these faults, each of which now has a test.

| fault | cause | fix |
|---|---|---|
| A subscriber read a fixed setting through a helper that runs `'SELECT ' \|\| what`. | A text counted as the subscriber's only if it held one of their literals. `to_json` makes any text of a column's alias. | The other way round: a text is the schema's only if a few joining functions make it of the schema's constants. |
| `pg_has_role` told a constant of a view that the role may not read, a bit for each query. | Its arguments were folded before privileges are checked, and chose between a refusal and `42501`. | Nothing is folded there under a denial. `EXECUTE` then also gives `42501`, where it was refused. |
| A query of 40 bytes took 4 s and 600 MB to plan. | `repeat` made 1.4 MB of text for `EXECUTE`, which a compact plan's budget allows. | Such a text has the limit of a subscription's own. |
| A helper that calls `set_config` was passed over as only logging. | The NULL that stands in for a setting decided that a statement could not fail, or must, so a handler or the rest was never looked at. | Every statement there goes both ways. |
| An error in computing the text of an `EXECUTE` escaped its handler, or came from a condition that was not reached. | It was raised while planning, or by the condition that had been taken out of the text. | It is the statement's error, and only the whole text raises it. |

Smaller ones: `DISTINCT` with `ORDER BY` of your own aggregate, `field(value)`, an untyped parameter in `JSON_ARRAY` or `JSON_OBJECT`, and a cast `ROW` under an operator class of its own.
[A few rare errors](bugs/rare-errors.md) differed.
