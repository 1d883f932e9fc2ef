# Judging the judge

Topic: Testing and measuring

## Problem

Windows are checked against the plain executor, and both use one planner and one set of functions. A fault in what they share shows in neither check, so PostgreSQL must judge it.

## Design

`internal/lab/sqlgen` writes schemas, policies, queries, writes and migrations as text. `TestAgainstPostgreSQL` runs them on both databases and compares the text of every result.

SQL leaves ties, the order of errors and the scale of equal numerics open. The comparison could allow for all of that, or the generator could avoid it. It avoids it: a limit follows an order over every output, no expression can fail, and numerics keep one scale. The comparison is then plain equality, and the windows' tests can use the same statements. The price is that errors, grants and inexact floats are not covered here.

## Found

The first 65,195 queries had 10 wrong answers, all from one fault in the planner. When a `LEFT JOIN LATERAL` subquery with a limit selected a bare outer column and gave no row, the outer column became NULL too.

After that fix, `go test ./internal/lab/sqltest -seed 1000 -seeds 1000 -steps 100` ran 100,000 transactions and migrations and 412,297 queries against PostgreSQL 18. None differed and none was refused. 231,731 of the queries had rows.

The generator then gained owners, forced row security, generated columns, grouped views and more functions. Of 164,765 queries none was wrong. One was refused as too complex: it read a table twice under policies with subqueries four deep.

## The live path

The test above ends at the plain executor. `TestLiveResultsAgainstPostgreSQL` in `e2e` runs the same statements on PostgreSQL, with two real nodes and three clients that hold about 20 queries between them. After each step PostgreSQL answers every query as its user.

Comparing only the result that a client ends up with would miss a skipped or an extra step. So the test compares the whole sequence of results. That also covers a client that goes offline for up to ten steps, migrations included, and gets them replayed.

`go test ./e2e -run LiveResultsAgainst -seed 1000 -seeds 200 -steps 500 -parallel 12`, on PostgreSQL 18, took 217 s on a shared machine:

| steps | comparisons | with rows | changes of an answer | resumes | queries | refused | differences |
|---|---|---|---|---|---|---|---|
| 100,000 | 2,050,806 | 1,189,512 | 171,500 | 5,503 | 51,710 | 0 | 0 |

One step in 16 is a migration. The first run of those seeds stopped once, after 99,795 steps in all: a result had 40,221 rows and rightly got `54000`, and the test did not know that limit. It now expects it.

To see whether the short run in CI can fail, three faults were planted in turn: an aggregate that never takes a row back, a subquery's change of one row that goes unnoticed, and a window that survives a change to its plan. They failed 4, 4 and 3 of its 4 seeds.

## Fresh seeds, and larger tables

After the windows, the planner, the store and the source had been reworked, `-seed 73000` gave the first line. `-seed 76000`, after the fixes below, gave the second.

| steps | comparisons | with rows | changes of an answer | resumes | queries | refused | differences |
|---|---|---|---|---|---|---|---|
| 100,000 | 2,053,432 | 1,178,866 | 171,295 | 5,464 | 51,801 | 0 | 0 |
| 100,000 | 2,054,278 | 1,173,764 | 168,981 | 5,579 | 51,907 | 0 | 0 |

The plain executor's test with `-seed 74000` ran 99,849 steps and 411,893 queries, with none wrong or refused. Two of its 1,000 seeds stopped early, because PostgreSQL 18.6 rejected the query with `42803`. Both group by the merged column of a `FULL JOIN … USING` and read it in a subquery in `HAVING`.

Generated tables are small, so no node builds an index for them or gives up on a subquery's keys. `TestProbesOfLargerTablesOnPostgreSQL` therefore holds 71 queries for each of two users over 12,000 rows, with each form of probe. 300 transactions, some of a third of the table, showed no difference.

The generator writes only what its author thought of. About 80 queries and helpers that were written without reading the planner gave no wrong answer, and over half were refused, having been picked to be unusual. They did show that the PL/pgSQL parser's JSON leaves out `ALIAS`, `COLLATE` and a record's default, which were ignored. Those are now refused.

## What query builders send

The cases `orm-drizzle`, `orm-kysely` and `orm-prisma` hold 36, 34 and 59 statements, captured at the `pg` driver from Drizzle 0.45, Kysely 0.28 and Prisma 7.10. None was refused or wrong. Two of Prisma's leave ties in their order, which PostgreSQL broke another way, so they are compared as multisets. The calls that produced them are model-written, and leave out recursive queries and full-text search, which are known to be refused.

## Generated catalogs

### Problem

After 300,000 steps without a difference, a review still found about 50 wrong answers. Nearly all were in what a name or a value means: overloads, search paths, domains, settings and guards. The generator had one plain catalog and no expression that could fail, so it could find none of them.

### Design

`internal/lab/sqlgen/catgen` was written from PostgreSQL's rules, and not from the binder's code.

| question | options | choice |
|---|---|---|
| How to write valid SQL? | Model PostgreSQL's resolution, or know types only roughly and let PostgreSQL reject | The second. A model could share the binder's mistakes, and a rejection is an answer to compare. About 73% of the queries have rows, and 16% fail. |
| How to see which overload ran? | Compare plans, or results | Each overload returns its own number and its arguments. |
| Which features in a seed? | All, or some | Some. With all, one refused operator hides everything else. Even seeds have only everyday ones, and there a refusal fails. |
| Which error is right? | Any, or exactly PostgreSQL's | PostgreSQL's, or one that it gives for a single row of the same query. An expression is a chain with one operand that can fail. |
| Whose settings? | `SET ROLE`, or a login | A login, on a server for each seed. Dates and floats are fetched in binary and printed again in UTC, as clients get them. |
| How to get a small case? | Delta debugging, or a slice by names | The slice, which needs no further database. It is not run again, and keeps overloads that do not matter. |

### What PostgreSQL leaves to its plan

Each of these first looked like a fault of ours. The generator now avoids them, since PostgreSQL gives another answer under another plan.

- An expanded SQL function skips the arguments that it does not read, and their errors.
- The planner runs stable functions on constants to estimate a filter, without their domains' checks.
- A body is planned with its variables' values, so a NULL drops a strict call with its other operand. Constants fail even where no row reaches them.
- A result is converted before `ORDER BY … LIMIT 1`, and `x <> ALL` of no rows never computes `x`.
- A session keeps the types that a PL/pgSQL variable first resolved to, and the literals of its plans. So the judge reconnects after a migration, and discards plans before each query.

It also avoids sums of floats and arrays with two elements that fail differently, where Fanlight's answer is known to differ, and it joins set functions only by an inner join.

### Found

The fast form, as the binder was being made exact, on PostgreSQL 18. The generator grew between the runs.

| binder | queries | differences | refused |
|---|---|---|---|
| before most fixes | 29,295 | 2,584 | 1,924 |
| with PostgreSQL's resolution of names | 23,040 | 1,935 | 2,055 |
| and settings | 23,040 | 1,265 | 745 |
| and guards, domains and modifiers | 48,000 | 58 | 1,151 |
| near the end, on fresh seeds | 72,000 | 3 | 1,089 |

Beyond the known faults, the worst were these:

- An inner lateral call of a set function skipped its `RAISE`. The left join was right, and a change of the generator for another reason showed it.
- PostgreSQL prints an implicit conversion to a domain as a cast, so a policy cut a string where it had to fail.
- A strict PL/pgSQL function ran its guard on NULL, and a function without `EXECUTE` ran far enough to raise its own error.
- The application's casts to text apply whatever the search path, and broke `setup`.
- `nullif` had the wrong type. The old test had run it often, and compared only the text.

The live form, with two nodes, 500 steps a seed on 18 and 250 on 15. A seed stops at its first difference.

| PostgreSQL | seeds | steps | comparisons | changes | resets | queries | refused | differences |
|---|---|---|---|---|---|---|---|---|
| 18 | 2000–2199 | 98,927 | 1,865,184 | 288,735 | 18,359 | 56,970 | 1,054 | 4 |
| 18, after fixes | 2000–2199 | 99,719 | 1,880,314 | 291,019 | 18,517 | 57,442 | 1,031 | 1 |
| 15 | 3000–3039 | 10,000 | 187,923 | 30,067 | 1,686 | 6,100 | 86 | 0 |

One of the four was a sum of floats, and three were fixed. The last was a call that is a cast, where an aggregate has the type's name too. After its fix that seed passed, and the other 199 were not run again. Fresh seeds still give about one difference in 25,000 queries, so more remain.

One seed got the reset `settings` a step after a migration. The first guess was the reload at the end of `setup`, but it came at step 241. Probably the fence saw one migration's traces twice. The contract allows that, so a reset may now come in the step after a migration too.

## The three tests, as built

*From [the manual](../docs/reference/sql.md), as it stood at commit fe19db2b.*

The cases in `testdata/cases` pass on PostgreSQL 15.18, 16.14, 17.10 and 18.6, and on the stand-in unless they need
PostgreSQL. Three differential tests compare each result that a client gets, live or replayed, with PostgreSQL's: its
rows and the names and types of its columns, or its SQLSTATE.

| test in `e2e` | generates |
|---|---|
| `TestLiveResultsAgainstPostgreSQL` | schemas, policies, queries of many shapes, transactions and migrations, with no expression that can fail |
| `TestLiveEdgesAgainstPostgreSQL` | ties, `SET` clauses, guards, `FILTER`, equal keys of different forms, and unique indexes that come and go |
| `TestLiveCatalogsAgainstPostgreSQL` | search paths, overloads, operators, casts, aggregates, domains, type modifiers, collations, settings and function bodies, with queries, policies and migrations that use them |

Half of the catalogs have only everyday constructs, and there the refusal of a valid query fails the test. `internal/lab/sqltest`
has a faster form of each test, without nodes. A failure prints its seed and the statements that bear on it.

This run takes 100,000 steps on PostgreSQL 18. It has about 57,000 queries, of which 1.8% are refused, all in catalogs with unusual constructs
or for invalid SQL:
