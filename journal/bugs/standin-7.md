# A generated column was not computed on write

**How it showed.** A row that divides by zero was confirmed, and every query of the column then failed. A function's new body changed stored values.

**Cause.** The column is computed at each read, and was computed on write only if it was `NOT NULL`.

**Fix.** Inserts, updates and `ADD COLUMN` compute it. An expression that is not immutable, or that reads a table, is refused. So is a change of functions that changes the column's plan.

**Cost.** One evaluation for each written row.

**Test.** `TestScripts/constraints.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18, and `TestWhatWouldChangeADefinitionIsRefused`.
