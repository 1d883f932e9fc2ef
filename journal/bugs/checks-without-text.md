# A migration killed nodes that served a query with a computed parameter

**How it showed.** With a subscription such as `WHERE qty::text LIKE $1::text || '%'`, a migration of its table ended the node: `*bind.early is not an expression of a finished plan`. No release had this.

**Cause.** A node formats a query's checks when its rows go stale, and the printer did not know the two kinds of check that the binder defines.

**Fix.** They describe themselves (`plan.Described`). It costs nothing.

**Test.** `TestChecksOfParametersHaveAText`.
