# An error quoted a row that a plain view hides

**Found by** a review, by models.

**How it showed.** With `my_keys` as a join of `keys` and the user's memberships, `SELECT id FROM my_keys WHERE id = 2 AND secret::int = 1` quoted another user's key in `22P02`.
PostgreSQL does the same without `security_barrier`, and the docs said so. But there the application writes the SQL, and here every subscriber does.

**Cause.** A plain view was merged into the query, so the user's conditions ran at its scans, ahead of its own joins and subqueries.

**Options.**

| option | why not |
|---|---|
| Every such view gets the barrier of `security_barrier` | It ends the leak. But `now()`, `lower(email)`, `LIKE`, a claim's cast and `IN (SELECT …)` lose their probes, and each rewrite that needs a flat join stops. |
| The view's conditions become its scans' policy | That fits one table. In a join each scan would run the rest of the join for each row. Not built. |
| No barrier, and risky conditions wait in the join order | Several rewrites copy or move a join's conditions, and each would have to keep the rule. Not built. |
| Hints only to the first scan | They do not bear on which table is first, so a condition on the second table reads all of the first. Not built. |

**Fix.** The barrier, with three things that give the speed back.

- `lower/view.go` removes it if nothing in the query could be moved onto hidden rows: all conditions are harmless and cannot fail, the other tables of the join cannot fail either, and no column of the view stands for an expression that can.
  The plan is then the same as without the fix.
- A comparison of a column with any fixed value passes. The value is computed before any row, so its error tells nothing.
- Any other condition stays above, and goes down as a hint (`lower/hint.go`). That is rated and gives probes, and is never evaluated. A harmless one, or a `LIKE`, also goes down in a form that lets failing rows through.
  A hidden row decides whether the probes of a later table are computed, so there a hint counts only if it cannot fail. `now() - interval '1 month'` is tried at planning, for the years 2020 and 3020.

**What failed.**

- Removing the barrier by the user's conditions alone. `n > 2` is harmless, but in `SELECT DISTINCT code::int AS n` it pulled the view's own cast ahead. The generated test found that.
- A column such as `(SELECT code FROM vault)` reads none of the view's rows, so a condition on it ran as a probe, or at an earlier table. That leaked through `security_barrier` views and definers' functions too.
  Such a column is now computed above the barrier, and gives no hint.

**Keys from hidden rows.** A tester (a model) compared errors with and without hidden rows, over about 40 more views and 50 forms of query, in every plan. All four faults were in probes that take their keys from another table.

| query | what it told | fix |
|---|---|---|
| `id = 2 AND code::int IN (SELECT …) OR note = 'x'`, across a view's tables | The error quoted the hidden `code`. Each side of the hint was run as a real condition. | The sides stay hints. |
| `6 / (doc - 2) > 0 AND doc IN (SELECT id FROM v WHERE code = 'guess')` | A right guess raised an error. The keys came from a loosened copy of the view, and had row 2 fetched. | A view in a condition's subquery keeps its barrier. |
| `6 / (id - 2) > 0 AND code = 'guess' OR id = 7`, where `code` is from a `LEFT JOIN` with more in its `ON` | The same. | A hint gives keys only if their source loses nothing but the key. |
| The same, where `code` is a subquery of the view, also in a union | Whether the hidden row exists. | So does a subquery in a view's column. |

Leaving out only the hints was not enough: they had already made the outer join an inner one. And a source left out hints that can fail, which cost `a = me() OR b = me()` its probes, so it now keeps them.
So a condition that stays above a barrier gives no keys across a join on several columns, and a view's subquery gives none if it has a second correlated condition. No time was measured.

**The same through a scalar definer's function.** `6 / (doc - 2) > 0 AND has(doc, 'guess')` raised its error only if a row of the function's table matched the guess, though the function gave false for it.
Of 11 bodies, 8 leaked, in SQL and in PL/pgSQL: those with a condition that can fail, a second correlated condition, an outer join or an unconnected table. A policy's subquery, or such a function in a policy, leaked in no form tried.

- The body's subqueries now give only exact keys, and one that returns a value gives none, since the function need not tell a row that gives false from no row.
- That holds only if something in the query, outside such functions, can fail (`lower/prying.go`). Otherwise a row fetched in excess cannot show, and `WHERE role_in(org) = 'admin'` keeps its probe.
- Exempting a comparison with a fixed value, as for views, failed: `note = current_user::text::int::text AND has(doc, 'guess')` still told the two databases apart.
- So beside a condition that can fail, even `owner = auth.uid()`, such a function filters and gives no probe. Policies keep theirs. The plans of the queries in `workloads/` that plan for `authenticated` are unchanged. No time was measured.

**Cost.** Plans were compared with those of the same views under `security_invoker`, and no time was measured. Where the barrier stays:

- a condition that is not harmless, such as `@>` or a subquery, filters after the view's joins, so the window holds more rows;
- the view is joined as a whole, and a `GROUP BY` above it holds the join's rows;
- a later table in the view gets no probe from `now() - $1`, a `LIKE` or a subquery, only from its join.

A constant in the select list is still folded into a user's expression, as in a barrier view. The stand-in's own clients get PostgreSQL's behaviour.

**Tests.** `TestUnseenRowsLeaveNoTrace`, `TestSubqueryInAHiddenRowsColumnIsNotComputed`, `TestHiddenRowsGiveAProbeNoKeys`, `TestRowsThatAFunctionHidesGiveAProbeNoKeys`, `TestQueryThatCannotFailOnARowKeepsAFunctionsKeys`, `TestHarmlessQueryOnAPlainViewHasNoBarrier` and `TestProbesPassAPlainViewsBarrier`.
