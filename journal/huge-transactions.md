# A transaction of any size

Topic: Following PostgreSQL

## Problem

At 4179e33 one insert of 20 million rows, which need 2.7 GiB, took a node to 14 GiB and the cluster over 4 minutes. The whole transaction
was in memory at once as messages, ops, parts, one encoded record, keys and changes. A node that was killed for it replayed the same record
at each start. Past 256 MiB the reader also dropped what PostgreSQL had streamed and asked again, and twice it lost its lease while it applied.

## Choices

None of the options that lost was built, so their costs are arithmetic.

| question | chosen | lost |
|---|---|---|
| Where does it wait? | In an unnamed file that the collector closes. Parts are shared by cursors, connections and the tail, and counting their references would have touched all of those. | Compressed in memory: 0.9 GiB for this one, and without bound for updates of the same rows. On the primary: it is then read twice. |
| What is on disk and on the wire? | The same bytes as before, written and read a part at a time. | Fragments in the chain. That needs a new format, and every failover must deal with half a transaction. |
| How is it applied? | In slices, all at its position, which nobody reads until the head moves. | A new copy of the table, which costs 100 million rows for a change of one million. |
| What if a late slice fails? | The tables that were written are copied as of the head. Only a fault of ours or of the disk gets there. | A first pass that validates, which needs every key in memory. An inverse at the same position, which no entry at an earlier position could follow. |
| What do windows get? | The table is reshaped, so they are computed afresh and send the difference. | The changes: 40 bytes each, kept for a minute, and they would have to be netted across slices. |

The messages are kept as well as the parts, because a savepoint or a migration has them decoded again. A table with few changes in such a
transaction waits for the last slice, and keeps its list of changes. Slices start late, at 256 MiB of working memory, because computing
afresh costs by the subscriptions on the table and not by its changes.

The collector's headroom then decided the peak: 984 MiB for 4 million rows that need 542. It is now a fifth while a packed entry or a checkpoint
fills the tables. Afterwards the heap may grow to twice the rows, as it always may.

**The lease.** The standby's allowance grew only while no heartbeat arrived. But heartbeats pass between the blocks of a streamed
transaction, so then it had none. The reader now says when a takeover would be costly. With that line off, the end-to-end test's pause of 3 s has
the transaction read again. The price is that a paused reader is replaced after 10 s for as long as 64 MiB stay open.

## Measured

Rows of about 100 bytes with a primary key, on PostgreSQL 18 with `fsync` off, and two nodes with `GOMAXPROCS=4`. All were on one 32-core virtual machine,
with a load average near 100 from other work. These are single runs. The figures for 4179e33 are from an earlier one on 4 cores.

| 20 million rows | peak RSS of each node | live heap afterwards | all live, after the database had sent it | a bystander's longest wait | read |
|---|---|---|---|---|---|
| insert, 4179e33 | 13.5 and 14.4 GiB in two runs | 2.7 GiB | 284 s after the commit, or never | 278 s | twice or more |
| insert | 3.0 GiB | 2.6 GiB | 11.6 s, and 26 s after the commit | 9.5 s | once |
| update, 4179e33 | killed at 16 GiB | | | | |
| update | 5.5 and 5.6 GiB | 5.0 GiB, with the old versions | 10.4 s, and 12 s after the commit | 8.6 s | once |

**Kills.** A follower that was killed as 5 million rows committed was live again within 9 s of their sending, in two runs. The reader was killed 5 s into
applying 20 million. It came back from its own log in 3.0 GiB, and nothing was sent twice. But all waited 55 s, probably while PostgreSQL decoded the transaction
again from the slot's restart point, and the killed node's client was reset. Killed after 3 s, before its follower had the batch, it cost a second reading of 90 s.
That time its restart half a second after the kill ended at once, for a reason that was not recorded.

**Computing afresh.** On the stand-in, 5,000 users watched a sum and a list of their own rows, and one update changed all 1.5 million. In three updates each, side by side:

| | the last of ten watchers | a bystander |
|---|---|---|
| listing the changes | 1.2 to 1.4 s | 0.9 to 1.2 s |
| reshaping | 1.7 to 2.2 s | 0.8 to 1.4 s |

The benchmarks of a 40,000-row update in `store`, `decode` and `chain` allocate no more than before. Their times, in three alternating runs,
differed less between the versions than between the runs, which was up to twofold.

## Not built

- Passing on more than the first parts before the commit. A rolled-back transaction would fill the followers' disks, and its parts would hold up
  heartbeats on a slow link. So over a link of 200 MB/s these 886 MiB add about 5 s for each level of the tree.
- Applying later commits on other tables first. They would have to be hidden from every query that reads both.
- A change of a table's key, or a clash of keys, still copies that table through memory.

## Rare cases, as of 0.4.0

- If the reader is replaced soon after a huge transaction, PostgreSQL decodes it again before it sends anything, which takes about as long as the first time.
