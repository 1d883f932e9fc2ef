# Go clients marked results stale late on a starved machine

**Found by** a model that ran the recorder of the promises.

**How it showed.** Under [the load of slow-recovery](slow-recovery.md), the recorder saw stale marks of the Go client up to 0.5 s past their 2 s. It showed before and after that fix.

**Cause.** A client marks its results on its one goroutine, when a read deadline passes or a record arrives. Without a core it does neither, so the event waits for the scheduler.

**No slack covers every such wait, and no result is shown unmarked.** A process that does not run can announce nothing, and shows nothing either. The client checks its clock before it applies each record,
so a step that it reads late follows the mark. `Result` reads the clock too.

## Slack

Later the recorder saw a Go client 2.29 s behind and unmarked, after the reader was killed at a bulk commit (seed 421985318). The recorder, which shares a process with its clients, was itself up to 215 ms late. Clients set out to mark at exactly 2 s, so any delay broke the promise.

**Other causes,** sought by reading the proof from the heartbeat to the client. None lets a proof claim too much:

- A heartbeat's time is taken before its statement is sent, and it counts only once its own term and number come back in a linked stream. A bulk commit ahead of it only delays that.
- A vouch answers only statuses that came before the proof's time. It is dropped if it was meant for an earlier incarnation, and counts only once its position has arrived.
- A progress record takes the proof of the position that it sends, and not of the node's newest. A merging session sends what it has held back first.
- A node sends a pong only for a ping, and a client has one ping in flight, so no pong is paired with a later ping.

One gap was in the Go client. It judged before steps and reads, but not before it reported a connection, its end or a rejection, which is what a client hears when its node is killed. One that had been held up told those first. It now judges before each.

**Fix.** Both clients mark at 1.75 s. A healthy idle result was at most 1.22 s old, on three nodes with PostgreSQL over loopback. Slack alone made needless marks after hiccups, because an idle client hears only every 950 ms, while its node may have had a newer proof for most of that.
So at 1.5 s a client asks for progress, with an await for its own position, at most twice a second. That needs no change of the protocol. More frequent progress was rejected, since it is a quarter of a busy node's writes.

Marks among 150 idle Go clients of each kind, all on one cluster at once, on three cores. Each cell sums three pauses, or five kills:

| the reader is | at 2 s | at 1.75 s | at 1.75 s, asking at 1.5 s |
|---|---|---|---|
| healthy for 30 s | 0 | 0 | 0 |
| killed | 0 | 0 | 0 |
| paused for 0.6 s | 0 | 53 | 5 |
| paused for 0.9 s | 275 | 363 | 118 |
| paused for 1.2 s | 397 | 381 | 245 |

The recorder then held on that seed, through three kills of the reader at a bulk commit, with at most 1.72 s unmarked. That was a lighter load, of 64 clients on three cores. The full load did not finish there, so the first sighting was not repeated as it was.

**Cost.** One more request and answer for each client at a hiccup.

## Slow links

A round trip adds its whole length to a result's age: half in the bound on the node's clock, and half on the way. With the slack, idle results on a satellite's link turned stale about every second. Asking at 1.5 s did not help, since the answer came after the mark.
So if its quickest ping took over 250 ms, a client asks that much sooner, and again every 500 ms while the mark is that near. The quickest, because a node that answers late from overload must not get more requests.

Marks in 30 s among three idle clients of each kind, behind a delaying proxy, on the second of two nodes with PostgreSQL 18. One run each. Messages are those of all six to the node.

| round trip | marks before, Go and TypeScript | after | messages before | after |
|---|---|---|---|---|
| 100 ms | 0 and 0 | 0 | 6 | 6 |
| 300 ms | 0 and 0 | 0 | 115 | 177 |
| 450 ms | 0 and 0 | 0 | 142 | 203 |
| 550 ms | 34 and 53 | 0 | 167 | 363 |
| 800 ms | 66 and 69 | 0 | 205 | 365 |
| 1 s | 70 and 76 | 0 | 227 | 361 |

The fake engine's `Expect` had passed over every await, and could take a client's own for that of a `WaitFor`. It now passes over only one for a position that the client has.

**Tests.** `client`'s `TestAnIdleClientStaysLiveOnASlowLink`, `TestTheMarkComesAQuarterSecondEarly` and `TestTheMarkComesBeforeTheEndOfAConnection`; `conformance`'s `TestResultsThatAreAboutToTurnStaleAskForProgress`. `e2e`'s `TestAClientThatWasStoppedMarksItsResultBeforeItShowsAnother` stops a client for over 2 s while a step reaches its socket. See also `client`'s `TestAStepBehindASlowOneInItsBatchIsStale`.
