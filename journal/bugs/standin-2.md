# Stored definitions lost their parentheses

**How it showed.** The policy `(hidden OR deleted) IN (false)` was stored as `hidden OR deleted IN (false)`, and a subscriber got a hidden row.

**Cause.** `pg.Deparse` leaves out some parentheses.

**Fix.** `statementText` parses its text again and compares the trees. If they differ it puts parentheses around every operand, and if they still differ it refuses with `0A000`. A rename rewrites only the definitions that it changes.

**Cost.** One more parse for each definition. `char 'abc'` and `N'abc'` are refused in a definition, since `Deparse` gives them another type. All 2,678 queries, views and policies in the project's test data are stored.

**Not done.** Text that is already stored cannot be mended, since it is valid as it stands. The changelog says so.

**Test.** `TestEveryOperandKeepsItsPlace` in `internal/lab/primary/ddl`, and `TestScripts/definitions.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
