# Prose passed for a query that was commented out

**How it showed.** `-- with their addresses; oldest first.` kept a node from starting, or hid a misplaced `@roles`. Found by a tester of the fixes (a model).

**Cause.** The fix of [lent roles](gate-commented-query-lends-roles.md) knew a query by its first word and a semicolon.

**Fix.** The semicolon must end a line, and the text must parse.

**Cost.** None.

**Test.** `TestAQueryThatIsCommentedOutLendsNothing`.
