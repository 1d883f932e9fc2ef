# A comment within a comment let a `COMMIT` through `applyOnce`

**Found by** a tester of faults that other systems have reported (a model).

**How it showed.** The `COMMIT` reached the database with the key and half of a write, which was then refused. The outbox took it for applied.

**Cause.** A regular expression ended a comment at its first `*/`. It also differed from PostgreSQL in four ways that nobody had met: `$` inside a name, a dollar tag's case, a tag beyond ASCII, and an `E` text that goes on in the next line. The `END` of a `BEGIN ATOMIC` body was rewritten too.

**Fix.** `statements.ts` scans by PostgreSQL's rules, and `PREPARE TRANSACTION` is refused. The query for the receipt also asks whether its transaction began when the key's did, so a write that escapes in an unknown way is not confirmed. That takes no further round trip.

A cursor `WITH HOLD` over a failing query would make any early commit fail in the database itself. It was not built, since an early `ROLLBACK` would still pass, and it costs a statement or two in every write. A real parser would add megabytes to a package that has no dependency.

**Test.** "a COMMIT with a comment, or among other statements, saves no half of a refused write", and the cases after it in `once.test.ts`.
