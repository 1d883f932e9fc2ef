# Derived columns, and other plans that read too much

Topic: SQL and plans

## How we knew

The three workloads use few shapes of query, and all were written knowing the planner. So we wrote
`fanlight bench-features`, which times many shapes one at a time, and ran it at 2 million rows, where one
group has 100,000. This was one run with 20 users on a busy machine:

| query | first result | note |
|---|---|---|
| top 20 by an indexed column | 0.2 ms | at 200,000 rows |
| top 20 by collated text, an enum, `lower()` or arithmetic | 119 to 171 ms | for every user and every resume, and each held 100,000 rows |
| `lower(x) = $1`, `data ->> 'k' = $1` | 225 to 246 ms | each user also got every change of the table |
| `LIKE 'abc%'` | refused at 256 MiB | it has one row |
| top 20 with `count(*) OVER ()` | 170 ms | 136 ms for each update, 1.4 s to resume |

The first matters most. A production database nearly always has a collation such as `en_US`, so `ORDER BY name`
is of this kind, and the stand-in's `C.UTF-8` had hidden that.

The refusal was a surprise. `LIKE` can fail, so it may not see rows that a policy hides, so it stood above the scan, and
the scan held every row. That went for regular expressions, `@>` and any arithmetic too. Such conditions are now the
scan's `Filter`, after its policy.

## Options

1. **A function inside each sort key.** Every comparison would compute two collation keys, and each of the many places
   that ask whether two keys name one column would have had to learn about it. One that did not would give wrong rows.
2. **Only the expression indexes that the database declares.** An index on collated text is not one of those, and most
   applications declare none, since PostgreSQL sorts 10,000 rows well enough once. We would do it for every user.
3. **Further columns on the scan's rows.** A derived column has a number like any other, so limits, extents, ranges and
   routes needed almost nothing. The price is a copy of each row that is read. We built this one, and not the others.

They only find rows. The plan above computes the expression again, for the few rows that get there. That kept the
planner's substitutions out of it, and is what raises an error.

## Expressions that fail

We first meant to allow only expressions that cannot fail. But an ICU sort key can, on some runs of combining marks, and
so can every `+`. Treating a failure as NULL would sort the row last and leave it out without a word. So each such
expression has a second column that says whether it fails. Those rows sort first and have a probe of their own. The
policy then drops them, or the plan above raises the error.

## What it costs

- The writer computes the columns, outside any user's budget. Hence the short list of functions, six indexes a table,
  512 bytes a key, and eight shapes of route.
- A number in an expression is often one user's own, as in a distance. Each would build an index of the whole table to
  serve one reader, so those are left out. That also leaves out `votes * 2`.
- The first subscriber got slower: 85 ms became 208 ms at 200,000 rows, because it waited for an index of the whole table to
  read a twentieth of it. A read of a small part now starts the build and goes on.
- Scans share a source only if they have the same derived columns. One that `LIKE` narrows shares none.

## The second list

With those fixed we wrote 20 more queries of the kind that ORMs produce. At 200,000 rows, nine read far too much. All but
`@>` were planner rewrites:

- A page of rows with a count for each (`LEFT JOIN … GROUP BY id … LIMIT`) computed every group, in 50 ms.
- `id IN (SELECT … WHERE name = $1)` took a second. Without statistics we cannot know whether the subquery has ten rows
  or a million, and either plan is a disaster for the other. So the plan holds both, behind guards that count up to
  1,000 rows. The answer does not depend on which is open, and all nodes see the same count.
- `a.owner = $1 OR b.user = $1` across a join took 600 ms.
- `= ANY` of 1,000 keys took 18 ms, because each row that the probe had found walked the array again.

`@>` on arrays and `jsonb` needs an index with several entries for a row, which the store does not have.

## Before and after

These are three runs of each, alternately, at 200,000 rows with 10 users, on a shared machine. The two builds differ only
by this work. Each cell is the median and the worst, in milliseconds.

| first result | before | after |
|---|---|---|
| top 20 by collated text | 23, 24 | 0.5, 0.5 |
| top 20 by an enum | 17, 18 | 0.4, 0.4 |
| `LIKE` with a prefix | 89, 90 | 0.2, 0.6 |
| `lower(x) = $1` | 25, 45 | 0.3, 0.3 |
| `IS NULL` | 3.2, 4.5 | 0.3, 0.4 |
| `IN` a subquery | 1,354, 1,376 | 0.5, 0.7 |
| `OR` across a join | 686, 699 | 0.7, 0.8 |
| a count for each of 20 rows | 48, 50 | 0.5, 0.5 |
| 1,000 keys | 17, 18 | 2.9, 3.4 |
| top 20 with `rank()` | 12, 14 | 0.4, 0.5 |
| top 20 with a total | 13, 15 | 6.6, 7.3 |
| an update of that | 9.6, 10 | 1.0, 1.0 |

A commit of 1,000 rows got slower where a derived column has to be computed for it: from 6.4 to 10 ms with an index on
`n - m`, and from 6.0 to 9.0 ms with routes on `lower(x)`.

Tallyhouse's plans did not change, nor did chat's. Two of tracker's did, so we ran it with 8,000 users on one node of 4
cores, six times each. The engine took 1.15 to 1.28 cores, against 1.20 to 1.46 before. The p99 was 2.7 to 4.1 ms before, and 2.8 to
3.6 ms after, but for one run of 80 ms while we also ran tests. Three more runs with that seed, which are among the six, did not repeat it.
Three earlier pairs on a busier machine gave 11 to 21 ms before and 17 to 26 ms after.

## What the differential test found

We ran it on about 2,100 schemas, not its usual 8.

- Our first rewrite of `count(*) OVER ()` joined the input with a group over the same input. Both then defined the same
  columns, and one plan in 300 schemas lost one. It is a subquery now.
- Seed 622 differs before and after this work, and PostgreSQL 18.6 is the one that is wrong. It joins rows of a
  `security_barrier` view on `v.team = t.owner` where `t` is the padded side of a left join, so that `t.owner` is NULL.
  It seems to put the policy's `owner = me()` in the condition's place.
- Seed 2183 makes a query that PostgreSQL itself refuses.
