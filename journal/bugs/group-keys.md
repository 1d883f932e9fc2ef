# A key of GROUP BY matches other expressions than in PostgreSQL

**How it showed.** Generated grouped queries were compared with PostgreSQL 18, by a model, to check the fix of [ungrouped-column](ungrouped-column.md).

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

**Fix.** `bind/doubtfulkey.go` refuses, with a remedy, where it cannot know what PostgreSQL finds. [The three forms](../../docs/reference/sql.md#keys-of-group-by) are in the manual. A key that is written the same is never refused for its casts.

A model crossed keys with uses, in 6,147 queries, and compared the answers with PostgreSQL's.

| | same outcome | other rows | `42803` missed | `42803` needless | valid, refused | invalid, refused |
|---|---|---|---|---|---|---|
| before, on 18 | 5,786 | 187 | 104 | 22 | 48 | 0 |
| after, on 15 and 18 | 3,367 | 0 | 0 | 0 | 400 | 2,380 |

The wrong rows were more than a `COALESCE` or `CASE` that a constant decides. `1 + 1`, `$1 + 1`, `now() > …`, `n > 1 AND 1 = 2` and `ROW(1, n) IS NULL` showed them too, and so did `b = true` beside the key `b`.

**What failed.** Doubting every cast refused `points + 1.5 … GROUP BY points::numeric` and `lower(email) … GROUP BY email::text`, which were right. PostgreSQL implies those two casts where the binder does, so they pass.
Refusing a foldable key wherever it is used was not needed: alone in the select list it is found by its position.

**Cost.** The set is made of near misses, so most of it is refused. An invalid query with different casts of one column in its key and its select list gets `0A000` in place of `42803`.

**Test.** `TestKeysThatPostgreSQLMayMatchOtherwiseAreRefused`.
