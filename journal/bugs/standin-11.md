# Gaps in the stand-in's privileges

**How it showed.** `IN ROLE … NOINHERIT` inherited, anyone could use up an identity's sequence, `TRUNCATE` and `setval` needed no `USAGE` on the schema, and a snapshot kept a revoked grant.

**Cause.** Options were applied in their order, the exemption was for the call and not for the default, and a repeatable read planned only with its snapshot's catalog.

**Fix.** Roles are joined last. A sequence is exempt only in a statement that writes the table whose default names it. Schemas are checked, also when a view or a policy is made. A repeatable read fails if what it reads has changed since its snapshot.

**Cost.** Such a read gets `40001` after a migration of its tables, where PostgreSQL answers.

**Test.** `TestScripts/owners.sql` in `internal/lab/primary/pgwire`, whose answers were recorded from PostgreSQL 18.
