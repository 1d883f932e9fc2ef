# A view's plain literal brought a table's hidden columns to the nodes

**Found by** a tester of recent fixes (a model). No release had it.

**How it showed.** A view had `topic = 'users'`, and also called a function with an `EXECUTE`. `users.password_hash` reached the node's disk. No user could read it.

**Cause.** [A fix](query-execute-table-not-reached.md) took any literal of such a function's callers for the name of a table. We had seen that cost, and guessed wrongly that such a match would be rare. Topics and kinds are often named after tables.

**Fix.** That part is taken back. Only the function's own text counts.

**Weighed.** To take only the literals among the call's arguments would still bring `users` for `count_of('users')`, where it is a value.

**Cost.** The refusals that the first fix had ended are back.

**Test.** `TestAValueBesideABuiltTextBringsNoTableOfItsName`.
