# An `EXECUTE` is refused if another text names its table (open)

**Found by** a tester of SQL (a model).

**How it showed.** A definer's function built its text from `format('… %I', 'Member')`, from a helper's literal, or from its caller's. The table was not granted. The query got `0A000`, with a message that blamed `--leave-out`.

**Cause.** Nodes hold the columns of the tables that such a function's own words name, and they folded those words to lower case.

**Fixed** for the function's own literals, which now also count as they are spelled.

**Tried, and taken back.** We also took the literals of the function's helpers, defaults and callers. That [brought a table's secrets to the nodes](query-literal-brings-whole-table.md), which is worse than a refusal.

**What is left.** A table that only such a literal names is refused. A fix must know which arguments reach the text as names and which as values, as only the planner does.
If the literal is in a view or a policy, the table is not even published, since `pg_depend` has no literals.

**Tests.** `TestATableIsHeldThatABuiltTextNames`, whose last case is expected to fail. So is `TestATableIsWantedThatAPolicyNamesForAnExecute`.
