# An `EXECUTE` was refused if another text named its table

**Found by** a tester of SQL (a model).

**How it showed.** A definer's function built its text from `format('… %I', 'Member')`, from a helper's literal, or from its caller's. The table was not granted. The query got `0A000`, with a message that blamed `--leave-out`.

**Cause.** Nodes hold the columns of the tables that such a function's own words name, and they folded those words to lower case.

**Fix.** `reach/built.go` also takes the literals of the function's helpers and defaults, and of whatever passes it arguments, each as it is spelled.

**Weighed.** To take every literal of the schema would hold a table `session` for any view that compares a status with `'session'`. To take all words of a caller would hold every column of the tables that it reads.

**Cost.** A table that such a literal names by chance is held whole, to no effect on who may read it.

**What is left.** A table is not published if only a literal in a view, a policy or a default names it. The publication is worked out in the database, from the texts of functions and from `pg_depend`, which has no literals.
`pg_get_expr` would give them, but it locks the table, and to search each view's tree for constants would slow every look at the catalogs. Neither was tried.

**Tests.** `TestATableIsHeldThatAnyLiteralOfABuiltTextNames`. `TestATableIsWantedThatAPolicyNamesForAnExecute` is expected to fail.
