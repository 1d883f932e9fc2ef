# The planner: one pass down, with no projections and no statistics

## The problem

Windows run only correlated plans: a join's right side or a subquery is a closed subplan, cached by
its arguments. What a subscription costs is decided by the probes of its scans, since those route
commits to it. So the planner's job is less to order joins than to get equalities, from the query
and from the policies, down to the scans. It must also give the same plan on every node, and must
not be made to work for long by 64 KiB of hostile text.

## Choices

**No projection node.** The plan was a logical tree, a rewriting phase and then lowering. Ordinary
rewriting is mostly about moving filters through projections and merging derived tables. If a select
list is only a list of expressions that travels beside its relation, there is nothing to merge, and
every expression is computed as late as possible: JSON subqueries land above the limit unasked. The
rewriting phase went away. Lowering passes conditions down as it recurses, and a join condition is
just one more, since the left side's columns are arguments. The price is shared subtrees, which can
double at each level (`SELECT id + id AS id FROM (…)`), and a `Compute` node for the two cases where
lateness is wrong: volatile values, and the padded side of an outer join.

**The plan's own expression types in the logical tree**, with five more for columns, literals, time,
subqueries and lets. Types are needed only while binding, so a second set of expression nodes and a
translation would have bought nothing.

**Probes by ratings, not by disjunctive normal form.** Multiplying out Tallyhouse's `feed` with its
policies gives four probes, two of which differ only in `confidential`. Instead all simple terms go
into one probe, and each disjunction splits a probe only if that makes it narrower by a rating of
five levels. Ratings come from the schema. Statistics would let two nodes plan differently.

**Guards on probes.** `is_admin() OR owner = me()` is among the commonest policies, and its first
half bounds no column. Without guards everybody would read the whole table.

**Literals are arguments, and a policy's constants are not.** The second kind is the same for every
user, and each argument is hashed whenever a cell is looked up. Two literals that happen to be equal
are not merged, or `a = 1 AND b = 1` would have another shape than `a = $1 AND b = $2`.

**Errors unwind by panic**, caught at the package's boundary. Nearly every function in the binder
calls several that can fail, and only a few places do anything but pass the error on.

## What went wrong

- A conjunct in `Scan.Where` was to be anything infallible with hoisted arguments. But an argument
  can hold a deferred error, so `secret = $1 AND x <> 1/0` would raise it only if a hidden row
  matched. Now only an equality may compare with a value that can fail, since its probe evaluates
  that before any row is read.
- Guards first raised their errors. A helper with `IF n > 9 THEN RAISE` would have failed for everybody,
  because the `RAISE` reads no column and so became a guard. A guard in a disjunction that fails now
  opens its probe, and the rows raise the error if they reach it.
- The first run of the generated comparison with PostgreSQL had 10 wrong answers in 65,195 queries,
  all of one kind: an outer column that a lateral subquery sorted by left the right side of an outer
  join as a column of its own, and was padded with NULL.
- Mutating the test queries and comparing 30,536 of them with PostgreSQL found that a `CASE` which
  had been simplified to an `OR` lost its guard, so a probe divided by zero.
- A policy's subquery was lowered for its filter, its probes and its gate, and so on at each level
  below. A generated schema with four levels ran out of budget. Subplans are now made once and shared.
- Computing values only where they are used is wrong for `PERFORM assert_member(org)`, whose value
  nobody reads: the check vanished, and a `SECURITY DEFINER` function would have given out its rows.
  Whatever holds a `RAISE` is now evaluated for its own sake.
- The budget first charged comparisons of trees by the length of the list searched. `GROUP BY` with
  5,000 keys like `id+1+1+n` took 11 s. Charged by nodes visited, it is refused in 0.28 s, the
  slowest of the queries in `limits_test.go`.
- A cap on tokens, to protect the C parser's stack, would refuse long `IN` lists and `VALUES`, which
  are flat. The guard estimates the height of the tree instead.

## Numbers

`go test ./internal/sql/planner -bench Live`, on 32 cores that were busy with other work: 0.23 ms for
`team_map`, 0.49 ms for `feed` and 0.85 ms for `valuable`, parsing of the policies included. A plan
is made once for a text, a role and a catalog, so this was not tuned.

## Every form that is refused

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

| | supported | refused |
|---|---|---|
| `FROM` | tables, partitioned tables, views, subqueries, `VALUES`, functions, `WITH ORDINALITY` | `TABLESAMPLE`, `WITH ORDINALITY` on a set function of your own, `ROWS FROM` with several functions, column definition lists other than for `json_to_record` and its kin, `JSON_TABLE`, `XMLTABLE` |
| Joins | inner, cross, left, right, full, `USING`, `NATURAL`, `LATERAL` | |
| Subqueries | `EXISTS`, `IN`, `NOT IN`, `ANY`, `ALL`, scalar and `ARRAY(…)`, correlated or not | a subquery in `LIMIT` or `OFFSET` |
| `WITH` | any `SELECT`, also [`RECURSIVE`](../docs/reference/sql.md#recursion) with `SEARCH` and `CYCLE` | queries that refer to each other |
| Groups | `GROUP BY`, `HAVING`, `ROLLUP`, `CUBE`, `GROUPING SETS`, aggregates with `DISTINCT`, `FILTER` and `ORDER BY`, percentiles and `mode` | `rank` and its kin `WITHIN GROUP`, an aggregate over only an outer query's columns, more than 64 grouping sets, a constant or a function's argument in only some of them, a column that only the key of a table with inheriting children determines |
| Window functions | `PARTITION BY`, `ORDER BY`, named windows, `ROWS` and `GROUPS` frames | `RANGE` with an offset, `EXCLUDE`, an offset that is not a number |
| Sets | `DISTINCT`, `DISTINCT ON`, `UNION`, `INTERSECT`, `EXCEPT`, each with `ALL` | |
| Order | `ORDER BY`, `NULLS FIRST`, `COLLATE`, `LIMIT`, `OFFSET`, `FETCH FIRST` | `ORDER BY … USING`, `WITH TIES` |
| Expressions | `CASE`, `COALESCE`, `NULLIF`, `GREATEST`, `BETWEEN`, `IS DISTINCT FROM`, row comparisons, whole rows and their fields, `(row).*`, arrays, subscripts, casts | `JSON_OBJECT` and the other SQL/JSON forms, system columns such as `xmin`, several set-returning functions in a select list if one is your own or a key of `GROUP BY` |

A subscription cannot write, lock rows, or call a volatile built-in function such as `random()` or
`set_config`. It has [the settings of its role](../docs/reference/settings.md), and `current_setting` reads the claims and custom
settings. `session_user` is refused.

A name means what it does in your release of PostgreSQL: the same search path, and the same choice among built-in
overloads, extensions' and your own. Policies, views and `BEGIN ATOMIC` bodies keep the meaning that they had when you
made them. If Fanlight cannot run what PostgreSQL would choose, it refuses that by name, and never takes the next best.

| what PostgreSQL chooses | runs | refused |
|---|---|---|
| a built-in function or operator | those in [functions.md](../docs/reference/functions.md), with `EXECUTE` checked | any other; one that was replaced, renamed or moved, as is such a built-in type; a cast or function that calls one from which `EXECUTE` was revoked; `VARIADIC` other than before `ARRAY[…]` |
| an extension's | `citext`'s, [`pg_trgm`'s and `unaccent`](../docs/reference/search.md), pgcrypto's `digest` and `hmac`, those for [trees, places and vectors](../docs/reference/extensions.md), and `&&`, `@>` and `<@` of `intarray` | any other |
| your function | [see below](../docs/reference/sql.md#your-own-functions) | your aggregates and window functions |
| your operator | if its function does | in `ANY (array)`, `NULLIF`, `IS DISTINCT FROM` and comparisons of rows |
| your cast, or a built-in one with another function | `WITH INOUT` from or to a string; `WITH FUNCTION`, where it is written out or `\|\|` applies it | any other, also of an array's elements or into JSON |
| your default operator class | | sorting or grouping its type |
| a relation | tables and views | sequences, system catalogs and an extension's views |

In a policy, a view or a `BEGIN ATOMIC` body, a whole row has the column names that you wrote, even if they repeat. These are refused there:

- The whole row of a `USING` alias, or of a join's alias once a column of its tables is added or renamed.
- The whole row of a `STABLE` or `IMMUTABLE` set function in SQL that PostgreSQL inlines, once the table that it returns has gained a column. Make the definition again.
- A whole row whose alias the definition uses twice, for columns that differ only by a suffix, such as `t (id, id)` and `t (id, id_1)`.
- On PostgreSQL 18, an aggregate over the whole row of a join's alias, or in a grouped query over a column that such a `FULL JOIN` merges. Use a subquery in place of the alias.
- A cast to a table's row, and `json_populate_record` of a NULL one.
- `(x.t).id`, if the row `t` has two fields of that name.

As on PostgreSQL, a parameter needs a type: write `concat(name, $1::text)`. Three forms for which PostgreSQL gives `42P08` or `42P18` are answered, as if
the parameter had its cast: `$1 IS NULL OR x = $1` and `SELECT $1 … WHERE x = $1` take the type from the later use, and a parameter that the query does not use is text.
A subscription cannot declare types as a driver can, and with those PostgreSQL gives the same rows.

`WITH RECURSIVE` works in queries, views, functions and policies. Without an `ORDER BY`, rows come by depth, and within
one depth by their columns. A commit costs the rows that come, go or change their depth.

- Each recursion is computed whole. One that passes 10,000 levels or 64 MiB fails with `54000`, also where PostgreSQL would stop early for a `LIMIT`
  or an `EXISTS`. So if your rows can form a cycle, use `UNION`, a `CYCLE` clause or a condition on the depth.
- A policy may walk up from the row, by recursion or in a loop, until it meets something of the user's. Fanlight then walks down once from what the
  user has, and takes its [probes](../docs/guide/scaling.md#queries-that-scale) from that.
- `GROUP BY`, `LIMIT`, a window function or a further set operation over the rows of the last round is refused, and so is `DISTINCT` under `UNION ALL`.
  They work in a lateral subquery. Also refused are the recursive reference inside an inner `WITH`, a column of `SEARCH` or `CYCLE` inside the recursive term, and
  sorting by `SEARCH DEPTH FIRST` over an enum.

Write a key the same wherever you use it. PostgreSQL also finds keys in forms that Fanlight cannot match, so these are refused:

| form | example | remedy |
|---|---|---|
| a key that is used with other casts of numbers or texts, another `COLLATE`, or `IN` for `= ANY` | `SELECT n + 1::bigint … GROUP BY n::bigint` | repeat the key as written |
| a column that a `FULL JOIN` and another join both merge, unless it is itself the key and no subquery reads it | `… FULL JOIN b USING (n) FULL JOIN c USING (n) GROUP BY a.n, b.n, c.n` | move the joins into a subquery |
| an expression on a key that only some grouping sets have, if a constant or a parameter may simplify the key | `SELECT coalesce($1, n) IS NULL … GROUP BY ROLLUP (coalesce($1, n))` | compute the key in a subquery |

## Order, time, errors and privileges in full

This is the detail that the manual leaves out, as it stood at commit a37bd5b3.

Every result has one order, the same on every node. Rows that tie, and all rows of a query without
`ORDER BY`, follow the primary keys of their tables, in the direction of the last sort key. The rows of
`unnest` and its kin keep their own order. A `LIMIT` without `ORDER BY` gives the rows with the least keys.
The same goes for ties inside a window function.

No order ranks a key that the user may not read, because of a column grant or because a view or a `SECURITY DEFINER`
function leaves it out. Such rows tie by the columns that the query takes from them instead.

The order of a subquery in `FROM` carries over to the query around it, to its window functions and to its `json_agg`,
`array_agg` or `string_agg`, unless those have an order of their own. A lateral subquery's rows come in its order for each row before it in turn. Drizzle, Kysely, Prisma and
PostgREST rely on that. `UNION ALL` has its sides in turn, each in its order. `GROUP BY`, `DISTINCT` and the other set operations keep no order: in PostgreSQL theirs depends on the plan.

`now()`, `current_timestamp` and their kin are the timestamp of the latest commit at the result's
position. The engine's heartbeat commits, so the time moves while the application is idle. If the database's clock is set back by
more than a second, the time follows, and all results are computed afresh.

Every use is exact, in policies too: a row comes or goes at the first commit past its moment. Days are those of the
[time zone](../docs/reference/settings.md), so they may have 23 or 25 hours. The forms differ in cost:

| form | example | computed again |
|---|---|---|
| a direct comparison, shifted at most by literal intervals without months | `expires_at > now()`, `at >= now() - interval '7 days'` | when a row is due |
| a value that cannot change within a second | `current_date`, `date_trunc('hour', now())` | each second, and what reads it only if it has changed |
| another inequality, of which one side rises or falls with the time | `until > now() AT TIME ZONE 'utc'`, `now() - at < $1`, `exp > extract(epoch FROM now())` | each second, and at each commit of a second in which a row is due |
| anything else | `SELECT now() - at`, `coalesce(until, now()) > now()` | at each commit to the database |

So `SELECT now() - at` sends a step for every commit. To show an age, select `at`, or use `date_trunc('minute', now())`.

Like PostgreSQL, Fanlight does not promise in which order conditions are evaluated. A division by
zero in a row that another condition removes may be raised by one and not by the other. Use `CASE`
to guard an expression. An aggregate's `FILTER` guards too, and a window function computes an argument only for the rows
that it looks at. A row that a policy hides never raises an error in your own expressions. If a
policy itself fails on a value, the error has PostgreSQL's code and does not quote the value.

Constants are folded as in PostgreSQL. An immutable expression of literals and parameters, such as `1/0`, fails even if no row reaches
it, unless another constant rules out its arm of `CASE`, `COALESCE`, `AND` or `OR`, or it is a column that nothing reads.
A subquery's sort key is computed even if its order decides nothing, as under `count(*)`, once a row has passed all conditions. Unless it is a guard, it may be
skipped under a `LIMIT`, in a grouped join, and inside a function, a policy or a nested view. An error that the result does not need depends on the plan in PostgreSQL too.
Where several rows, elements or operands fail, Fanlight and PostgreSQL may each report another's error.

PostgreSQL runs a materialized `WITH` query by itself, and so a function in `FROM` that it does not inline, such as one in PL/pgSQL
or with `SECURITY DEFINER`. Your conditions never fail on rows that those leave out. If one has a guard or a column that can fail, all its rows are
computed, also under a `LIMIT`. No condition of yours enters a definer's function that can fail on a row, so pass what narrows it as an argument.
Arithmetic can fail. Joining texts and building JSON do not count, and a value such as `auth.uid()` counts only for a user for whom it does fail.

- A query needs `USAGE` on the schemas that it names, `SELECT` on each table or on the columns that
  it reads, and `EXECUTE` on each function. Otherwise it gets `42501`. A policy beside one that is `USING (true)` needs
  none, and nor does a function or subquery in a column of a view that the query does not read. Nor does a call in an unread aggregate or column of a
  `UNION ALL`, or one that a constant rules out, as beside `OR true`. Any other part that the result does not need may give `42501` or not, also where
  PostgreSQL does the opposite. The error names the table or function, so remove that part or grant it. No answer holds a value that is not granted.
- A row is visible if any permissive policy and every restrictive policy for `SELECT` or `ALL` is
  true for it. Policies apply to `PUBLIC` and to each role whose privileges the user inherits.
- Owners skip the policies unless the table has `FORCE ROW LEVEL SECURITY`. Superusers and roles
  with `BYPASSRLS` always do.
- A policy's subqueries are under their own tables' policies. A cycle gets `42P17`.
- A view reads with its owner's rights unless it has `security_invoker`. Unlike in PostgreSQL, it then needs no `security_barrier`: your conditions
  stay away from the rows that it leaves out, unless they are harmless and cannot fail. A plain view keeps its [probes](../docs/guide/scaling.md#queries-that-scale), and a
  `security_barrier` view only those of harmless conditions. A constant in a view's select list is not hidden by its `WHERE`.
- Only *harmless* conditions are tested before a policy: comparisons, `IN`, `IS NULL` and `LIKE` between columns, fixed
  values and a few cheap functions of columns.
