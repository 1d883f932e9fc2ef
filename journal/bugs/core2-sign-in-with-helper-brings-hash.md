# A function that writes through a helper brings what it reads

**Found by** a tester of [the fix for functions that write](spec-write-in-with-brings-token.md). With `PERFORM note_login()` or `CALL` in place of the `INSERT`, the token that a sign-in compared was on the nodes.

**Cause.** Only the function's own `INSERT`, `UPDATE`, `DELETE` and `MERGE` counted.

**Fix.** Any statement but a query or `SET` counts, and so does a call that is a whole item of a statement's select list, if all functions of its name write. That is followed through any number of helpers.
A call inside an expression does not count, since planning may drop it.

**Test.** `TestAFunctionThatWritesThroughAnotherNeedsNoColumn`.
