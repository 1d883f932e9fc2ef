# Fresh seeds of the differential tests still gave differences

**Found by** `TestAgainstPostgreSQL` and `TestCatalogsAgainstPostgreSQL`, with 200 fresh seeds of 30 steps each on PostgreSQL 18 (from 1200000) and on 15 (from 1500000).
That was 194,480 queries. Seven seeds differed, all of the second test. None gave other rows where both answered.

| seed | PostgreSQL | Fanlight | cause | now |
|---|---|---|---|---|
| 1200162 | `23514` | `22004` | A `FOR` without rows sets its variable to NULL. We skipped the domain's check if the column had that domain. | Fixed. |
| 1200095 | rows | `42804` | A returned field under a nondeterministic collation counted as another type. | Refused by name. |
| 1200151 | rows | `42P22` | Grouping by a function's domain, where its arguments' collations conflict. | Refused by name. |
| 1200022 | `23514` | `0A000` | An array of a domain over an array. | A refusal, which the generator does not expect there. |
| 1200051 | `22003` | `42501` | PostgreSQL folds constants before it checks privileges. | Fixed. |
| 1500007 | `23514` | `22003` | Two elements of an array fail. PostgreSQL converts and checks each in turn. | Fixed. |
| 1500025 | `22P02` | rows | PostgreSQL computes an argument that the function does not read. | Fixed. |

A constant now fails ahead of a denial, but only if it is all the user's own text. The binder has expanded what is denied, so another's error [could quote it](sql-10.md).
Where the cast of an array fails, its elements are now cast and checked in turn. The unread argument was that of a `STABLE` function whose body calls a volatile one, which PostgreSQL does not expand.

PostgreSQL has more reasons not to expand a function, and then computes the unread arguments. Two are now followed: an `IMMUTABLE` one with a stable body, and an argument that is read twice and is a subquery.
Arguments that are read in some branch stay lazy: to compute them ahead would cost the probes of everyday helpers. `TestAnUnreadArgumentFailsWherePostgreSQLDoesNotExpandTheCall` has the cases.

**What remains.** The last reason is its cost model: an argument that is read twice, and holds over ten operators, a subquery or a call that is not expanded. The catalog has no function's `COST`, and a view's column hides its operators.
Counting the last two [caused a false error](refix-dropped-call-computes-unread-argument.md).
To refuse in doubt would refuse `f(n + 1, …)`, which both answer. A parameter that cannot be read also comes after a denial, since a plan is made without parameters.

Another 100 seeds of each test on 18 (from 2100000) and on 15 (from 2500000) made 97,176 queries, before these fixes. Two seeds differed, and in both each side failed.
Fanlight gave `23514` for a constant argument's domain, and PostgreSQL `22P02` (2100067) or `22001` (2500060).
In the first, both operands of one call fail. PostgreSQL 18 plans the body for its argument's value, and so folds the second ahead of the first. In the second, it estimates a filter without the domain's check,
and the unchecked value is too long for the result. In a select list it gives `23514` too. Both depend on its plan, and neither query can give a row.

A third run had 200 seeds of each test on 18 (from 3100000) and on 15 (from 3500000), at 44c5b365: 194,535 queries. No answer differed. Three seeds had refusals that the generator does not expect:
an array of a domain over an array (3100086), and `54001` for nested helpers (3500086, 3500112). At 7fca3075, 60 more on 18 (from 3200000) and 30 on 15 (from 3600000) made 43,697 queries.
In 3200002 both sides failed, PostgreSQL with `P0002` from a body whose argument breaks its domain, and Fanlight with `23514`. It had seemed to pass alone, but with `-steps 30` it differs every time. The call is an argument of `generate_series`.
By reading, PostgreSQL runs it to estimate that function's rows, and an estimate skips the domain's check, as in 2500060. Neither side can give a row.

**Test.** `domain-results.sql` and `icu.sql` in `TestAnswersOnPostgres`, `TestAFailingConstantComesBeforeADenial` and `TestTheFirstErrorIsPostgreSQLs`.

**Closed once, by a sentence in the manual.** The result does not need the argument, so [the fourth assumption](../../docs/reference/guarantees.md#assumptions-and-exceptions) covers it, and now names it. With `cpu_operator_cost = 0`, PostgreSQL 18 gives the same rows as Fanlight.
In the other seeds both sides fail and neither gives a row. `TestAnUnreadArgumentBesideALongOneLeavesTheRowsRight` wants the rows that PostgreSQL gives where it expands the call.

**Open again.** Another developer (a model) checked the argument, and it holds. The catalog could carry each function's `COST`, but the verdict also turns on `cpu_operator_cost` and on which subqueries PostgreSQL has pulled up by then.
A wrong guess there is a false error, which is worse than this bug. The same test now also expects the missing error.
