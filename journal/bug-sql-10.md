# A public table gave 42501 for a policy that PostgreSQL drops

**How it showed.** With `USING (true)` beside `USING (is_staff())`, a role that may not execute `is_staff` was denied. So was a query on a view with an unread column that calls it.

**Cause.** A missing privilege was noted for the whole statement while binding. PostgreSQL checks the finished plan.

**Fix.** Each permissive policy, and each column of a view, a subquery or a `WITH` query, is bound with a denial of its own. That counts only if the part is kept. A denied part is left out of the plan, so a slip here cannot run it. Column privileges count where their table is named.

**Cost.** None. An unread column of a `UNION ALL`, an unread aggregate and an operand beside `OR true` still need their privileges, where PostgreSQL may drop them.

**Test.** `guards.sql` in `TestAnswers`, and the case `postgres-open-policy-beside-private`.
