# Following the catalogs' rows through the physical log

Topic: Following PostgreSQL

## Problem

A look finds what came and went by counting dead rows. But a row that is not yet committed counts the same. So does one that was rolled back, one of a table that the last look saw and that
has been dropped, and one that an earlier look has answered for. Each had got a guess of its own: known OIDs, counted burials, and the *lone* look, which needs at most one unknown commit since
the last round. All of them failed at a takeover, or as soon as a second migration was about. That was [known-62](bugs/known-62.md), [known-63](bugs/known-63.md),
[record-open-grant-resets](bugs/record-open-grant-resets.md), [catalog-dropped-tenant-resets-others](bugs/catalog-dropped-tenant-resets-others.md), and parts of [known-13](bugs/upstream-6.md) and [known-14](bugs/promises-2.md).

## Options

| option | verdict |
|---|---|
| Make a first look lone if the log has at most one change since the head. | A script has many. It helps no open transaction beside two commits. |
| Count the commits that wrote each catalog. | Two partitions in a row both write `pg_inherits`. |
| Go by the relations that each commit invalidates. | Both invalidate their parent, and a direct edit invalidates nothing. |
| **Follow each version of a row by its place.** | Chosen. The witness already read those records, for temporary tables. |
| Also rebuild each version's contents. | It would spare two grants in a row. An update logs only the bytes that differ, and no query gives the old row's. Not built. |

## Design

Under `wal_level = logical`, PostgreSQL logs the place of each version of a catalog's row that is added or deleted. The witness keeps those of each commit, less the savepoints that its record does not list.
A *trail* plays the commits since the last round, or for a new reader since the head. It answers three questions, after the look's transaction has ended and only if the look suspects something.

- **Did a row come and go?** Only if one commit added it and another deleted it. Where none did, the catalog's dead rows are ignored. An insert also gives a row's name, table or member, so the others count only there.
  The same answer for `pg_authid` ends the doubt of roles that no session watched.
- **Did one transaction make all updates of a row?** Then only the two states that the looks saw were ever committed.
- **How many updates only gave a table another file?** Those are `TRUNCATE` and `VACUUM FULL`, which now count as explained, as a new column's does.

A trail only takes suspicions back. Without one, each stands as before, so the counts stay for servers that withhold their log. That is why no guess could be deleted.

## Why it misses no change

The rest of a look was already right if no dead row is found. A trail says so only if no version of a row was committed that neither look saw, which is what the search for dead rows stands in for.

| case | what is done |
|---|---|
| A transaction that began before the witness | It may have written unseen, so there is no trail. A new reader starts at the slot's restart point, which has each transaction whole. |
| The witness has not reached the look's snapshot | The look waits 0.25 s, unless the witness is late already. Then there is no trail. |
| A commit before the head that was still waiting for its standby | The last reader searched its rows as uncommitted ones, and what they bear on is in the doubt at the head, which the new reader inherits. |
| A catalog is rewritten between a row's two commits | Its places change. Each edit must be in a catalog's present file, or there is no trail. |
| A deletion in a savepoint that is rolled back | The commit does not list that subtransaction, so the row lives on. |
| Over 4,096 edits in a transaction, apart from columns and dependencies | There is no trail. |
| An update of a relation's row | It is the same relation only if the record shows that the first 72 bytes were kept: OID, name and schema. Across pages or in a page's image it does not, and counts as one that went and one that came. |
| A row whose subject is unknown, or is a name outside ASCII | All of that catalog's dead rows count. |
| Commits after the snapshot, or before the last look | They can only add rows that came and went. The next round finds the later ones, as after a lone look. |
| Rows that a transaction logs between its own changes | Columns, labels, keys and publications do not ask the trail. |

It assumes that an update whose first changed byte is in `relfilenode` changes no grant, option or switch of row security. Only a superuser's direct edit could do both at once.

## The search of a new reader

It read at most 32 MiB in all, so an outage with one huge transaction had none, and a tester's run under an owner's login had 1,349 resets there. It now reads 32 MiB before the head and 256 after, within the same 3 s.
The stream must decode the latter anyway.

After a promotion it failed unless it began in the file of the fork, since a sender opens only its own timeline's files. It now reads the former timeline as far as that goes, which takes two more logins.

## Cost

A look that suspects something makes one more query, and may wait for a flush. The witness keeps about 48 bytes for each edit of the last 256 changes. Other looks are as they were.

## Measured

The recorder ran once before and once after this and the fixes beside it, with `-clients 12 -light 40 -rate 100 -herd 0 -nodes 3` and all 62 faults on four cores. The seeds were fresh, so the runs drew other migrations.
Neither had a wrong row, and neither held. It has not run with a standby or an owner's login.

| violation | before, seed 460629012 | after, seed 302827272 | what is left |
|---|--:|--:|---|
| D2a | 162 | 0 | [A namesake](bugs/reload-counts-unreadable-namesake.md) had caused those. |
| D2b | 35 | 9 | [A cut-off reader's clients](bugs/promises-2.md) meet the next reader's copy. |
| D2g | 0 | 44 | [A dropped partition](bugs/promises-8.md), which the recorder makes on purpose. |
| U3x | 244 | 231 | [One more column](bugs/one-more-column-copies-table.md). |
| F1h | 1 | 1 | [Half of the nodes are lost](bugs/half-lost.md). |

## Tests

`TestATrailHasExactlyTheRowsThatCameAndWent` compares it with what PostgreSQL shows after each of some random migrations, with savepoints and checkpoints. `TestWithThePhysicalLogEachChangedAnswerIsStillDoubted` asks PostgreSQL
for answers amid such migrations, and wants each changed one in doubt. `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo` has each harmless case with a twin that must reset, under a witness and at a takeover.
With no row ever taken to have come and gone, all three failed. With the trail ignored, the last failed in 11 of its 18 cases.

## Wrong guesses

- That one answer for each catalog would do. A scratch table that was made and dropped brought back the doubt of every old dead row's name, which a test on a shared database showed.
- That the search would have to run inside the look's transaction, where a login may queue behind someone who waits for that. All that it decides can be taken back afterwards.
