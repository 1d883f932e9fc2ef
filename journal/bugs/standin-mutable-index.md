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

## What the first fix left

The binder stopped at an unsupported call, so `to_tsvector('english', s) || to_tsvector(at::text)` was taken. So was a strict SQL function that PostgreSQL does not expand. And `now() < NULL` got `42P17`, though it is a constant.

| option | verdict |
|---|---|
| Follow all of PostgreSQL's simplification | It takes its costs of functions too, for statements that hardly anyone writes. |
| Refuse whatever cannot be planned | Indexes for text search and on ranges are everyday in migrations. |
| Judge an unsupported call's arguments one by one | Without their types the call's own overload is unknown: `\|\|` is stable for some and not for `tsvector`. |
| A third verdict, and a value of the right type in place of each unsupported call | Chosen. |

**Fix.** All that may be mutable counts as such, so nothing that PostgreSQL refuses should be taken. The error is `0A000`, and not `42P17`, where PostgreSQL might take the statement:

- A mutable part stands beside a constant NULL, an arm that a constant rules out, or an argument that a function does not read.
- A SQL function that is not `IMMUTABLE` may not be expanded: it is strict and its body may not be, or it repeats an argument that is no column.
- Text is cast to or from a type that the stand-in lacks, or the binder stops for any other reason.

**A wrong guess.** A bound argument that is a plain variable seemed to be a column. But so is a call of a function that returns its argument, and PostgreSQL does not repeat that. The comparison with PostgreSQL found it.

**Cost.** Six cases that had PostgreSQL's `42P17`, such as `NULL AND at < now()`, now get `0A000`. So do a few indexes that were rightly taken, such as one on `s::inet`. Other statements do not pay for it.

**Tests.** `TestAnIndexIsMutableWherePostgreSQLSaysSo` asks a real server. See also `immutable.sql` in `pgwire`'s `TestScripts`, and `TestAReleasesMutableIndexStays`.
