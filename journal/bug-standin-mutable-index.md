# The stand-in took indexes that are not immutable

**Found by** a tester (a model) that compared the stand-in with PostgreSQL 18.

**How it showed.** `CREATE INDEX … WHERE at < statement_timestamp()` succeeded, where PostgreSQL gives `42P17`. So did an index on `at::date` for a `timestamptz`, and a generated column with `concat`.
A migration that passed in development would then fail in production.

**Cause.** Indexes had no such check. That of generated columns knew the time, settings, volatile functions and the application's functions, but no stable built-in function, operator or cast.

**Fix.** The binder notes what is stable or volatile, from the list of built-in functions that it folds constants by. As in PostgreSQL, a simple SQL function counts as its body, and one that is declared `IMMUTABLE` is believed.
`CREATE INDEX`, a column's new type and a new generated column ask it. Nothing asks when a directory opens, so its indexes stay.

**Cost.** Those statements bind each expression once more. Not measured.

**The fix's own bug.** PostgreSQL folds constants first, so it takes `false AND at < now()`, which the stand-in then refused. The fixer (a model) noted that.
An arm of `AND`, `OR`, `CASE` or `coalesce` that a constant rules out no longer counts.

**Open.** What follows an unsupported part of an expression is not looked at, since the binder stops there. A strict SQL function counts as its body even where PostgreSQL does not expand it.
A stable argument counts though a NULL beside it makes the call a constant, as in `now() < NULL`. A generated column is also refused for some other constant conditions, such as `CASE WHEN NULL THEN at < now() END`, as a tester (a model) found. No fix was built for these. No row is wrong: a statement is taken or refused unlike in PostgreSQL.

**Test.** `immutable.sql` in `pgwire`'s `TestScripts`, and `TestAReleasesMutableIndexStays`. `TestAnIndexIsMutableWherePostgreSQLSaysSo` is expected to fail.
