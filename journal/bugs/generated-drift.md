# A generated column had other values than those stored

**How it showed.** On PostgreSQL 15, `gross numeric(10,2) GENERATED ALWAYS AS (net * 1.19) STORED` was widened to `numeric(12,4)`. PostgreSQL then had 11.8900, and
Fanlight gave 11.8881, for good, also if the change came before the setup. Under a policy on such a column, a user got a hidden row. A generated `f::text` was
wrong too if its writer had `extra_float_digits = 0`. A tester (a model) of the core found both.

**Cause.** Before version 18 the log lacks generated columns, so nodes compute them from today's expression and type. A change of the type only converts the stored
values, and leaves no trace in the catalogs. The copy never read the column.

**Fix.** Each copy has PostgreSQL compare the stored values with the expression's, at the copy's snapshot. A column that differs in any row is refused by name, also through a
parent. Any change of its type starts a copy, even one without a rewrite. Before 18, a column that has the text of a float or a `bytea` is always refused.

Keeping the copied values would not be exact. An update computes the column again only if it sets one that it depends on, even to the same value, and the log does not show that.

**Cost.** A copy scans the table once more for each such column, under its lock. A change of such a column's type copies the table, where one without a rewrite did not.

## Columns that were not compared

The first fix left out the comparison where it could run a less trusted role's function as the engine, and went by [signs in the catalogs](generated-refused.md).
Those missed a change before the first copy, above all to a table's last column. Zone files and collation libraries that changed after a copy were not compared either.

| option | outcome |
|---|---|
| More signs | None proves anything. A table that is made, filled and altered in one transaction looks untouched, and `pg_upgrade` makes every table anew around its old rows. |
| Refuse all that is not compared | Exact, but under a superuser's setup it refuses every generated column beside an index on `normalize(name)`. That had been undone once. |
| Compare as the table's owner | It takes a function of that owner's, who can alter it to run as its caller. Forced row security would hide rows too. Not built. |
| Read the column without planning | `COPY` cannot name it, in any version. |
| **Refuse all that is not compared, and compare more** | Chosen. |

The wrong guess had been that planning runs an index's functions. It runs only those whose arguments all fold to constants, and inlines bodies in SQL.
So `source/drift/driftplan.go` reads the stored trees, and lets the comparison go ahead if each such call has an argument that stays a column, and no inlined body
reaches another such function or a domain. Only the casts and domains that the expression can reach count. `Suspect` and the signs are gone.

The rest is what else a stored value depends on:

- A new glibc or ICU, an edited built-in, or new rules for a zone that the expression names start a copy, which compares again. The stamp's `Libraries` says when. A stamp from 0.2.0 lacks it, so such tables are copied once.
- A session keeps the zone rules that it has read, and would write by them after that copy. So a zone whose rules changed is refused in stored columns until the server restarts. Refusing every named zone was simpler, but a day in a local zone is an ordinary column.
- An abbreviation, and the text of a float or a `bytea`, depend on the writer's settings. They are refused, now on 18 too, where the stamp tells stored from virtual.

**Cost.** These are refused by name, though they may be right: a column beside an index that calls such a function on constants, with default arguments, as an operator or through another,
one whose comparison fails, one whose zone is no constant or has no slash, and one that differs only because the printed text cannot name its operator, as in `CASE` on `citext`.
Zone files that were replaced before the first copy, while an older session still writes by the old ones, fall under the [assumption on zone files](postgres-17.md).

**Test.** `e2e/host/generated_test.go`, `TestAStoredColumnIsRefusedIfItsWritersSessionBearsOnIt` and `TestComputedColumnsAreComparedAgainUnderOtherLibraries`.
`TestPlanningIsTrustedOnlyWhereItRunsNoUntrustedFunction` holds 27 expressions, as indexes, predicates and statistics, against what PostgreSQL's planner runs.
