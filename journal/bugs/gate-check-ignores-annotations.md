# `check` ignored roles and names

**How it showed.** It passed a query that its `@roles` may not run, failed one that only they may, and passed a name that was used twice. Found by a tester of the gateway (a model).

**Cause.** It planned every query for `--role`, and only the node and `types` looked at names.

**Fix.** `Read` refuses a repeated name for every tool. `check` and `types` share `rolesOr`, and a refusal names its role. Policies are judged for the annotated roles too.

**Cost.** A plan for each role.

**Test.** `TestQueriesAreJudgedForTheirOwnRoles`.
