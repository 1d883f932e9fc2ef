# The planner: one pass down, with no projections and no statistics

Topic: SQL and plans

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

## Keys of groups that cannot be matched

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

Write a key the same wherever you use it. PostgreSQL also finds keys in forms that Fanlight cannot match, so these are refused:

| form | example | remedy |
|---|---|---|
| a key that is used with other casts of numbers or texts, another `COLLATE`, or `IN` for `= ANY` | `SELECT n + 1::bigint … GROUP BY n::bigint` | repeat the key as written |
| another spelling of a key that only some grouping sets have, if other keys could give its value | `SELECT n IN ('1', '5') … GROUP BY n, ROLLUP (n IN (1, 5))` | repeat the key as written |
| a column that a `FULL JOIN` and another join both merge, unless it is itself the key and no subquery reads it | `… FULL JOIN b USING (n) FULL JOIN c USING (n) GROUP BY a.n, b.n, c.n` | move the joins into a subquery |
| an expression on a key that only some grouping sets have, if a constant or a parameter may simplify the key | `SELECT coalesce($1, n) IS NULL … GROUP BY ROLLUP (coalesce($1, n))` | compute the key in a subquery |

## Rare cases, as of 0.4.0

- A constant or a function's argument in only some grouping sets is refused. So is a column that only the key of a table with inheriting children determines.
