# Columns that a query does not read

Topic: Tables and windows

## Problem

`SELECT id, n` over 20 rows with 100 KB of JSON each was charged 2,090 KiB a subscriber, against 2 KiB without the column. A node stopped
admitting at 1,000 users while it used 147 MiB. Rows below 64 KiB were really copied for each user. And `doc ->> 'title'` scanned the
document twice for each user whenever any column of the row changed.

## Options

| option | outcome |
|---|---|
| **Count shared rows once** | It mends rows of 64 KiB and more. Smaller ones are still copied, joins copy all, and the user's own limit still counts unread bytes. So it is chosen only for what trimming leaves, in `window/bigrows.go`. |
| Project each scan onto the columns that it reads | Two windows could then share a source only if one read all of the other's columns, which ends most [inheritance](inheritance.md). Not built. |
| **Empty the unread cells of 128 bytes or more** | Chosen, in `window/trim.go`. Ordinary rows stay as they are, and so do their families. |
| Decide by the total of a row's unread bytes | It would catch many middling cells. But a parent's trimming could take a row below the threshold, so a child's rows would depend on its source. |
| Share a computed title between users | P7 forbids it. |
| **Remember a Map's output for rows of 1 KiB or more** | Chosen, in `window/recall.go`. An expression is computed only if its own columns changed. |

## What it assumes

- `Scan.Reads` has every column that anything above the scan reads. The package's tests trim from 3 bytes and recall from 20, so each
  random query checks that.
- A tap's rows are the same from any source, since operators take rows back by their bytes. So a tap trims again, and never moves to a source
  that has emptied a cell which it reads. `TestRandomFamiliesOverWideRows` covers both.
- A big row is known by its address, so a source must let go of the very string that it took. The tests' harness checks that none is left over.
- No limit learns of a hidden row. A row is trimmed only after the policy has passed it, and a user is charged for the tap's rows.

## Measured

`BenchmarkChangeBesideAWideColumn` has 100 users, who list 20 rows with two wide columns. It changes a counter in one row. Times are for one user, on two
shared cores, and vary by half between runs.

| shown | each wide column | µs before | after | bytes counted before | after |
|---|---|---|---|---|---|
| `id` | 10 B | 0.6 | 0.7 | 3,399 | 3,399 |
| `id` | 10 KB | 1.5 to 1.8 | 0.6 to 1.0 | 402,999 | 2,468 |
| `id` | 100 KB | 0.3 to 0.6 | 0.7 | 4,003,199 | 2,468 |
| `doc ->> 'title'` | 10 KB | 11 | 2.8 | 404,288 | 205,859 |
| `doc ->> 'title'` | 100 KB | 92 to 109 | 8 | 4,004,488 | 4,006,079 |

The bytes are trimming's gain alone, and the last row's time is recall's alone. They are one set's, in which a big row counts in full, so that the node knows its large users.

On PostgreSQL, with 1,500 users and 100 KB of JSON in each row, the node's own count was 2 KiB a user for `SELECT id, n`. For 15 rows with a part of
the JSON, which counts each big row once, it was 33 KiB. The whole node took 165 MiB.

## Wrong guesses

- The first version trimmed every row. With one wide column read and another not, each user then made its own copy of 100 KB, where all had held the
  store's: 30 µs a user. So a row that would still be 64 KiB stays whole, and the users whom a change reaches share one trimmed copy.

## What is left

- A table without a key is not trimmed, since its rows are found by all their bytes.
- Columns that are 64 apart are kept together.
- A column that is read only for a small part, as `doc` is here, counts in full towards the user's own limit.
