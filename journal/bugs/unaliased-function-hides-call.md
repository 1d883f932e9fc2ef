# `SELECT unnest.fn FROM unnest(…)` was refused in a definer's function

**Found by** a tester of the fixes (a model), as a lead. No release had it.

**How it showed.** `fn` read a column that nothing else needs. Nodes did not hold it, and refused the query.

**Cause.** `reach` knew a function in `FROM` only by its alias. Without one it did not find the relation, and so did not take the name after the dot for a call. It also missed the alias of a `USING`.

**Fix.** An item without an alias may have any name. To copy the binder's rules for naming `CAST`, `coalesce` and the like would have been a second place to keep right.

**Cost.** None.

**Test.** `TestAFunctionInFromGoesByItsOwnName`.
