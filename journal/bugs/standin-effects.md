# On the stand-in, a statement's effects were lost or came in another order

**Found by** a fixer (a model) that ran the same statements on the stand-in and on PostgreSQL 18.

| How it showed | Cause | Fix |
|---|---|---|
| `SELECT count(*) FROM (SELECT setval(…) …) s` set nothing. Nor did `set_config` there. | A column that nothing read was dropped. | A volatile one is computed, except in the list of `EXISTS`. |
| `WITH d AS (DELETE …) UPDATE …` deleted a row that PostgreSQL updates and keeps. | Each write in `WITH` ran first. | One that nothing reads runs last. A query that nothing reads does not run. |
| `statement_timestamp()`, which Django's `Now()` is, gave the transaction's time. | It was bound as `now()`. | The session gives each statement's. |
| `LATERAL (SELECT gen_random_uuid(), t.id)` gave one value for all rows. | Only a subquery's rows counted as reading the outer one. | Its columns count too. |
| `SELECT set_config(…), current_setting(…)` gave the former value. | Settings are read before a query runs. | After `set_config`, the query's own text reads them as it runs. `WHERE` does not after a call in the select list, where a tester (a model) found that this added rows. |
| A parameter declared as `money`, `"char"` or `timetz` was read as another type. | Unknown types are inferred. | These get `0A000`. |
| `extra_float_digits = 0` was ignored, and `DISCARD ALL` kept `currval`. | No case for them. | The first gets `0A000`, and the second forgets it. |

**Cost.** None was measured.

**Test.** `effects.sql` and `migrations.sql` in `pgwire`'s `TestScripts`, `TestRoundedFloatsAreRefused` and `TestAParameterIsNotReadAsAnotherType`.
