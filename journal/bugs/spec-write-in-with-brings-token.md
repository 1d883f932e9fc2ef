# A write inside `WITH` puts every session's token on the disks

**Found by** a tester who compared the code with PostgreSQL's grammar. A definer's function for signing in had `WITH made AS (INSERT INTO session (id, token) …)`, and all tokens were in a node's files.

**Cause.** A lexer of our own knew a write only by a statement's first word.

**Fix.** [`reach` now walks the parser's trees](../holding-columns.md#who-decides). The planner refuses a function that writes, in whichever branch, so such a function now needs no column at all.
That also keeps off the password hash that it reads before it writes. A write in an exception's handler takes out only itself, since a handler is not always planned.

**Test.** `TestAFunctionThatWritesNeedsNoColumn`.
