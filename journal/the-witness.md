# A witness of the physical log

Topic: Following PostgreSQL

## Problem

A migration counts from its place in the log, and one that writes no published row is not in the stream. So [since 0.3.0](bugs/fence-write-passes-ending-policy.md) a commit
waited for every transaction that was running when it was logged, until searches of the sessions and the catalogs had shown that one harmless. The excuse held only up to the
present position, and the next commit began again.

At `slice`, that was 46 ms of a p99 of 143, since the bulk update and all who wait for its rows linger. Beside a batch job the median went from 7 ms to 60, and beside
`REFRESH MATERIALIZED VIEW` to 400.

## Options

| option | verdict |
|---|---|
| Excuse a transaction that the stream has announced. | A prototype gained nothing, since its waiters still linger. |
| Search the physical log at once, and not after 0.5 s. | A prototype had a median of 816 ms. Each search takes two logins. |
| **Keep one stream of the physical log.** | Chosen. |

## Design

The witness reads the header of every record, and two sorts of record whole. It lists each commit that carries invalidations, or whose transaction it has seen write a row of a catalog.
[The gate](the-gate.md) keeps those *changes* until a round has answered for them. It uses the list in two ways.

- **A commit before the first change needs no round,** only a glance that sees it. That shows that it does not wait for a standby, and that the server has not reloaded, which no log records.
- **In a round, a running transaction without a change is harmless** as far as the witness has read. So a migration costs a look, and no search for the transactions beside it.

A witness knows nothing of what lies before its start. It is *joined* once a round has found each running transaction uncommitted up to there. To make that immediate, it starts
where those were last known to be open, up to 16 MiB back. Otherwise the old searches find out once. A search of the log needs the witness's seat, and ends it first.

**Falling back takes no decision.** The witness only adds a proof, so one that is silent or lost proves nothing, and ticks and the census go on as before. Time decides only what is worth
asking. After 10 ms behind the stream it is late, and commits stop waiting for it. After 3 s it is dismissed, since it may be taking a narrow link from the stream. The next comes after 0.25 s to a minute.

## What it assumes

We read PostgreSQL's source for 15 to 18, and ran the tests on 15 and 18. A page of any other version ends the witness.

| case | what the source says | what follows |
|---|---|---|
| invalidations | `XactLogCommitRecord` sets a flag if there are any. Catalogs without a cache, such as `pg_depend`, send one for snapshots. | The census assumed as much, by the record's size. |
| a direct edit of a catalog that has neither, such as `pg_inherits` | It has no invalidation, but logs `NEW_CID`, as every write to a catalog does under `wal_level = logical`. | **The prototype missed it,** and a census would have ticked for it. So those records count too. |
| subtransactions | Their invalidations go into the top transaction's record, and `NEW_CID` names that one. Their locks are gone before it. | Only top IDs are listed. A rolled back savepoint errs on the safe side. |
| prepared transactions | `COMMIT PREPARED` has the invalidations. Its ID follows four lists, and an item of one grew from 12 bytes to 16 in 18. | It is parsed. The prototype took each for a change by an unknown transaction. |
| shared catalogs | Any database's commit is in the one log. | They count from whichever database. |
| updates in place | `VACUUM` writes sizes and hints to `pg_class` with no commit record. They change no `xmin`. | No look ever found anything there, so none is needed. |
| records across pages, files and messages | A message ends at a page or a record. A switch leaves blank pages, and a crash may cut a record short. | Each page must have its own position, each record that of the one before, and each that is read its checksum. |
| timelines | A primary's sender stays on the present one. | A witness lives no longer than its fence, whose logins are pinned to one server. If its start is in an old timeline's file, the next starts later. |
| a shutdown | The sender waits until the receiver has echoed its position. | The witness echoes it. The prototype sent zeros. |
| synchronous standbys | A sender with no flush position is no candidate. | It reports none. |

One rule of ticks is not kept. There, the commit at the very end of the log also waits for all running transactions, for the sake of a client that takes `pg_current_wal_lsn()` after an asynchronous
migration. That never covered one which began after the tick, and the manual has asked for the insert position since. Keeping it costs every quiet commit beside a batch job a flush.

## Rounds that are not needed

`NEW_CID` also names the database and the file. So a transaction that wrote only to inert catalogs, as `ANALYZE` does, or only to another database's, needs no round. That holds only if the witness
has seen all of it, so not for one that was running when it was joined. Only files with the numbers that `initdb` gave count as inert, since no other catalog can get one of those.

While writes pass by the witness, there is a tick every 10 s and not every 0.1. It is a second line of defence, and it looks at what vacuum has stirred.

**That alone would have reset more subscribers.** A look is lone, and spares them, only if at most one unknown transaction has committed since the last round. The floor of buried rows ages too.
So both now move on with each glance that the witness has passed, up to the insert position after its snapshot, with no change in between.

## The budget of connections

| | ordinary | replication |
|---|--:|--:|
| the reader | 4: the fence's session and three for all else | 2: the slot and the witness |
| the standby | 1 | |
| a node that starts, or hears no reader | 1 | |

That is 8. Glances use the fence's session, so they take none. Under a login with no limit, three nodes could call beside the reader, which would now make 9. So only two may.

**A warm standby** needs a replication connection, and so the last row's place. That means three seats, a limit of 5 on the role, and a standby that closes its spare connection while another node
calls. The witness need not give way, though it could, since nothing but speed depends on it.

The witness also takes one of `max_wal_senders`. It starts only if two stay free, which `pg_basebackup` needs, and it leaves within a second when fewer are.

## Measured

`pgbench` updated single rows, with PostgreSQL 18 without `fsync` and the reader on seven cores of a busy machine. A proxy made the round trip. Each figure is from one run of 4 s.
They are the median and the p99 in ms, from the commit until it had passed the fence. The job is a transaction with an ID that keeps sleeping for moments.

| | before | the gate alone | with the witness |
|---|--:|--:|--:|
| 4,000 a second | 1.5, 3.3 | 1.5, 3.0 | 0.8, 1.3 |
| beside a job | 3.7, 7.1 | 3.2, 5.6 | 0.8, 1.6 |
| beside a refresh | 4.3, 8.4 | 3.7, 11.4 | 0.8, 1.4 |
| beside four `ANALYZE` a second | 1.5, 6.3 | 1.5, 5.3 | 0.8, 1.4; or 0.9, 2.4 if those count as changes |
| 50 a second | 2.4, 3.7 | | 0.5, 1.6 |
| beside a job | 6.9, 11.3 | | 0.5, 1.5 |
| 4,000 a second at a round trip of 8 ms | 15.8, 31.1 | 10.1, 25.5 | 5.0, 5.5 |
| beside a job | 40, 77 | 38, 67 | 5.0, 5.7 |
| 50 a second at 8 ms | 14.7, 25.1 | | 4.9, 5.9; or 12.8, 13.6 with no glances sent ahead |
| beside a job | 50, 88 | | 4.9, 5.9 |

The way back alone takes 4 of those 5 ms. The two shared checks, whose job and refresh compute, had a median of 1 ms at the client with and without them.

## What it costs

The reader receives **the whole server's log,** with indexes, whole pages and other databases. That matters where traffic is paid for. We did not measure the second sender's CPU.

## Wrong guesses

- That a joined witness leaves no unanswered change before its start. A migration that is in the stream excuses itself, since it holds up the commits behind it in its turn. Commits were safe, but a
  glance that saw it was taken for settled. Seed 19 of the simulation found that.
- That glances must be sent ahead for distance to be paid once. On a busy stream, those that earlier commits ask for do as well. It matters only for a quiet one.
- That the witness need give its sender up only when none is free. With one free, a backup takes that for a moment, fails on its second and exits, so no count ever saw zero. A tester had 5 of 5 backups fail.
