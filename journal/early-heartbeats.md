# First results without waiting for the next heartbeat

Topic: The cluster

## Problem

A result may not start in the past (P3), so it waits for a heartbeat that began after its request: [bug-promises-6](bugs/promises-6.md). `waitFor` does too.
Heartbeats came every 100 ms, and a follower's status had to wait for its own turn first. Users felt 100 to 200 ms at every screen.

PostgreSQL also sends only log that is flushed. On a quiet primary the last 100 ms of a large transaction were sent after its commit.

## Options

| option | verdict |
|---|---|
| Heartbeats every 5 ms, always. | No. An idle database would flush 200 times a second for nobody. |
| Each tick of the fence reads the insert position, and any later commit proves the tick's start. | A prototype had a p50 of 5 ms and a p99 of 13 on a busy primary, but a p99 of 94 at 20 tx/s. It needs early heartbeats anyway, a second source of proofs for the stand-in, and a second argument for P3. It also ties proofs to the number of ticks. |
| **Requests bring the heartbeat forward, within a cap.** | Chosen. It is as quick on a busy primary as on a quiet one, and there is still one kind of proof. Its price is up to 200 commits a second that a busy primary did not need. |

## Design

- `Engine` calls `WantProof` at a subscribe or an await. Resumes and refreshes do not, since P8 names who may.
- A first version hurried at every await. But a client that is about to turn stale awaits its own position, so a storm of resumes could have reached the primary.
  Such a position is over a second old, and a write that somebody waits for is not. Telling them apart so needs no change to clients.
- The reader begins heartbeats at least 5.1 ms apart, one at a time. With 5.0, a slow one and 200 quick ones could fall in one second.
- A follower sends its upstream a status with `Hurry`, at most once a millisecond, and gets its vouch at the next proof. `Hurry` is a stamp and not a flag,
  so a status that overtakes it says the same. Other peers hear of proofs at most every 75 ms, or 50 nodes would send 500,000 statuses a second.
- Proofs wake their waiters, who used to be looked at every 5 ms.
- An await is answered again at the proof, so released clients gain too. A client takes a proof to be up to 2 ms older than it is, from rounding, and more if its
  ping was slow. So the node goes on until a proof is 3 ms past the await, which is often a second heartbeat. That is why `waitFor` is slower than a first result.
- While blocks of a transaction have come in the last 100 ms, each batch of commits asks for another heartbeat. Asking at each block would stall: a flush
  brings a block only when 256 kB have gathered.

## What counted heartbeats

| | at 200 a second it would have | now |
|---|---|---|
| The control row | grown by 120 MB an hour beside an open snapshot, and each update would walk those versions | On PostgreSQL an early heartbeat is the message alone. It renews no lease. |
| The 128 proofs that a node kept | covered 0.6 s, so a connection that was 1 s behind had none | 12 s are kept. |
| The queues of 600 heartbeats and statuses | lost those that a late log was about to answer | At most 8 early heartbeats and 32 hurried statuses are unanswered. |
| The patience that a large transaction earns a reader | run down 20 times as fast | It runs down by the time that a proof gains. |
| The fence's blind spans | | Unchanged: an early heartbeat has the same tally, so it counts as Fanlight's own. |
| The rule on reloads | | Unchanged: only commits with rows start its doubt. |

## What it assumes

A heartbeat with this process's seal, term and number committed after the reader began it. That needs no lease, so a deposed reader's early heartbeat is sound too.
For the cap it must stop: it needs an open stream, a renewal in the last 700 ms, and its heartbeats coming back.

The simulation checks every proof against the primary's record, and now that no whole result is from before its request, where it allowed 2 s. It counts heartbeats in
every second at the primary, and has spells in which all nodes want proofs. Three new planted bugs drop the cap, date a heartbeat that is under way by a later
request, and start a result on an earlier proof.

The peer protocol is at 4. Nodes also offer 3, whose statuses only lack `Hurry`, so a rolling upgrade from 0.2.0 still works.

## Review

A second author found no fault.

- Beside the flips of [fence-pace](fence-pace.md#review), none of 4,177 first results lacked the write that was confirmed just before its request.
- Through six takeovers under constant subscribing, the primary's log had at most 180 heartbeats in any second. The machine was busy, so the simulation is the stricter check.
- It passes 500 new seeds in which all nodes want proofs throughout, with logs of 64 KiB and more, and still finds all 32 planted bugs.
  With logs from 8 KiB, one seed did not settle: the heartbeats had a peer's log trimmed before a new node had loaded its checkpoint. The default log is 2 GiB.
- A rolling upgrade from 0.2.0 under those flips gave no wrong answer, with either release as the reader.

## Measured

Three nodes, PostgreSQL 18 with `fsync` on or the stand-in, and the clients shared 13 cores of a busy 32-core machine. One client on each node took turns to subscribe,
write and wait, for 8 s. "Busy" is 12 writers of single rows, at 8,000 to 10,000 tx/s. Times are p50 and p99 in ms, with the worse of two runs for now. The old build got
only 23 samples, in one run.

| | first result, before | now | `waitFor`, before | now |
|---|---|---|---|---|
| PostgreSQL, quiet | 184, 196 | 4.0, 9.4 | 205, 206 | 9.2, 11.5 |
| PostgreSQL, busy | 194, 203 | 4.5, 9.9 | 196, 249 | 9.7, 14.3 |
| stand-in, quiet | 188, 209 | 3.4, 8.1 | 204, 204 | 4.5, 10.5 |
| stand-in, busy | 190, 195 | 4.0, 8.2 | 203, 210 | 5.1, 11.2 |

The writers of the first of those runs wrote to a table that was not published.

An update of 40,000 rows on a quiet primary, from its commit's return to a subscriber of another table, as the median of 15 in three alternating runs: 
46, 40 and 45 ms before, and 24 in each now. The longest fell from 63 to 73 ms to 36 to 51.
A first try showed no gain, because that table had no grant and so was not published.

Not measured: the benchmark's `slice`, and a primary across a network, where a heartbeat's round trip adds to each figure.

## Freshness, as built

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

### Freshness

No clocks are compared. Each node sends each other node a status about ten times a second, with its own clock's reading. A heartbeat that began after a status arrived has committed after everything that existed when the status was sent. The reader returns the reading with that heartbeat's position, and the node is then fresh as of that reading. Nodes in the first level of the tree do the same for those below.

A new subscription or a wait for a write does not wait for that pace. Its node sends its upstream a status at once, and the reader makes an early heartbeat. Heartbeats are over 5 ms apart, and all who ask meanwhile share the next. While eight have not come back through the log, none is brought forward.

## Rare cases, as of 0.4.0

- A late node gives a position that is over a second old only the progress that is due. Otherwise it sends progress again after the next heartbeat, which it brings forward unless the position is over a second old.
