# A key of GROUP BY matches other expressions than in PostgreSQL

**How it showed.** Generated grouped queries were compared with PostgreSQL 18, by a model, to check the fix of [ungrouped-column](bug-ungrouped-column.md).

| query | PostgreSQL | Fanlight |
|---|---|---|
| `SELECT n + 1::bigint … GROUP BY n::bigint`, for an integer `n` | `42803` | the right rows |
| `SELECT n FROM t FULL JOIN u USING (n) FULL JOIN v USING (n) GROUP BY t.n, u.n, v.n` | rows | `42803` |
| `SELECT n IN (1, 2) … GROUP BY n = ANY (ARRAY[1, 2])` | rows | `42803` |
| `SELECT n::numeric(4, 1) … GROUP BY n::numeric` | rows | `42803` |
| `SELECT coalesce(1, n) IS NULL … GROUP BY ROLLUP (coalesce(1, n))` | false in the total | true in the total |

**Cause.** PostgreSQL compares trees that have the casts and operators which its parser chose. Fanlight casts in other places, as it has no operators for mixed types.
PostgreSQL also folds a key that comes to a constant, and then does not find it in a larger expression. Fanlight folds less, and leaves literals as arguments of the plan.

**What was tried.** Matching the written expressions, with the conversions that binding makes, cut the differences in `42803` from 5,158 to 155 of 34,953 queries.
Nearly all of the rest have a cast or `COLLATE` as a key. They need PostgreSQL's own tree beside Fanlight's.

**Open.** Write a key in the select list as it stands in `GROUP BY`, and leave constants out of `ROLLUP`.

**Test.** `TestKeysThatMatchUnlikePostgreSQLs` is expected to fail.
