# A table's owner read every table of the stand-in

**How it showed.** `ALTER n TYPE int USING own.peek()` copied a value that the role may not read. Defaults, unique indexes and `ON DELETE SET DEFAULT` did too.

**Cause.** Rewrites, validation, index expressions and foreign keys' actions were planned as the superuser.

**Fix.** They are planned as the statement's role. An index is built, and an action runs, as the table's owner, with only that table's policies left out. Subqueries are refused in `USING`, defaults, checks and indexes, as on PostgreSQL.

**Cost.** A table's shape is cached for each role.

**Test.** `TestScripts/owners.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
