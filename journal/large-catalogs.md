# Reading and logging only what a migration changed

Topic: Following PostgreSQL

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

## Problem

No commit passes while the reader looks at the catalogs, and none is applied before the catalog in front of it. Both cost what the whole catalog did.
Beside 4,000 tables, one new column held up an unrelated table for 1.7 s. The server's log of durations and a profile of the node showed no single cause:

| for each look that learns something | before | now | how |
|---|---|---|---|
| which tables are followed | 250 ms | a few, or 55 | only the moved ones; the closure of what clients can reach is skipped if it cannot have grown |
| versions | 125 ms | 46 ms | fingerprints, then only the moved relations |
| settings, in another session | 118 ms | 0 | skipped unless the definitions with a dotted constant, or the opaque types, are others |
| names, after a new table | 94 ms | under 1 | sequences and the like are read by name |
| what rows depend on | 76 ms | under 1 | only the moved ones |
| the inventory, and the known OIDs | 27 and 36 ms | a few | only the moved ones; new OIDs are appended |
| dependents | 20 ms | 2 ms | walks `pg_depend` from the changed types |
| searching descriptions for a name | about 25 ms | a few | each table's text is kept |
| encoding, decoding and sharing, for each of two or three logged catalogs | about 200 ms | about 15 | edits |

These are medians on two busy cores. The last two are estimates from the profile.

## Finding what moved

| option | verdict |
|---|---|
| The probes that show which tables were touched | Cheapest, by reasoning. But a commit is visible before sessions are told of it, and PostgreSQL tells nobody about a table when its heir is dropped or its index renamed. |
| A digest for each bucket of OIDs | It still hashes every row on the server, which is most of the cost. Not built. |
| **Send each row's relation and `xmin` as two arrays, and add them up in Go** | Chosen. It rests on the snapshot alone. `pg_attribute` is too large for that, but its rows go only with their relation, so a filter on `xmin` is enough. |

With the tag `invariants`, each look also digests everything and panics at a difference. A role, a publication, an old schema or over 500 moved relations have all read again.

## Edits

A catalog of 100 tables or more is logged as its difference from the one before, made by reflection. The result shares all else with the old one, and comparisons skip parts with the same bytes.
Each edit names the edition that it applies to. A replica keeps the last whole document and the edits since, so a node can still become the reader however far behind its tables are. A checkpoint folds them.

Caching each table's JSON would have needed no new format, but each change would still have logged megabytes.

0.2.0 cannot read an edit. So the reader logs whole catalogs while it knows of such a peer, and one that comes later is not sent them. The directory's format had already risen for this release.

0.2.0 also saves only the fields that it knows. At first edits were applied to such a copy after the node's upgrade, and so never brought it the others. That was found by reading.
Now the first catalog that all nodes can keep is logged whole, and only such a one has an edition.

## What it gains

The longest wait of an unrelated table's updates, which come every 20 ms. One node and PostgreSQL 18 shared four cores, and each change was made three times.

| | change | b3c56ee2 | now |
|---|---|---|---|
| 4,000 tables with policies | one more | 1,764 to 2,177 ms | 198 to 421 ms |
| | a new column | 1,362 to 1,801 ms | 202 to 213 ms |
| | a temporary table | 445 to 453 ms | 143 to 216 ms |
| 2,000 partitions | one more | 844 to 1,078 ms | 220 to 270 ms |
| | a new column elsewhere | 784 to 939 ms | 180 to 193 ms |
| | a temporary table | 179 to 258 ms | 149 to 172 ms |

**That misses the target of 100 ms.** A look still makes five passes that grow with the catalog, 80 ms in all at 4,000 tables: probes, fingerprints, new columns, the other versions and dead rows of names.
A change takes two or three looks, and a commit can wait for two. They could run side by side under one exported snapshot, but the cluster has no connections to spare.

**Wrong guess:** that the logged JSON was the problem. It was about a third.

**Also found.** The store's vacuum visited every table every 10 ms, which took a fifth of a core. Its rounds are now rarer with many tables. The publisher's list of chores still takes the primary
200 ms after each change, and its check of the publications 20 ms four times a second. Commits wait for neither.

## What this assumes

- A table that has gone beyond clients' reach may stay followed until the publisher drops it. No query can read it meanwhile.
- Two policies with one text reach the same tables, since names are printed with their schemas.
- A setting that only a policy for writes names is noticed at the next description of the settings. No query runs under such a policy.

**Tests.** `TestReadingOnlyWhatMovedGivesTheWholeDescription`, `TestEditsLeadToTheSameCatalogAndAreSmall` and `TestTheDocumentFollowsBatchesThatOverlap`. With `invariants`, catalogs of any size are logged as edits.

## Trying to break it

Three nodes followed 120 tables through bursts of changes to columns, policies, functions, heirs and materialized views, with writes, kills of one node or all, and emptied directories.
After each of 466 bursts, on PostgreSQL 18 and 15, 46 queries agreed with the database, or were refused for a setting that was not mapped. Each edit was also applied to a decoded copy, with the same result.
Comparing only after a burst would miss a wrong step inside one. Another 50 changes of single catalogs gave what a whole description does. Neither trial is in the suite.
