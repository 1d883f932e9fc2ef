# Clients stayed stale for minutes on saturated cores

**Found by** a model that ran the recorder of the promises.

**How it showed.** Five nodes, PostgreSQL 18 and 508 recorded clients share 6 cores, amid writes, bulk commits and a change of the catalog about every second.
After all nodes had been down, some ten users of each node stayed late for a minute or more, and some were reset with `expired`. No wrong row came of it, and the results were marked stale.
It showed at 5b3f869 too, on the stand-in.

**Cause.** That load takes most of the cores when all users are on time, and a late user cost more than a timely one:

- Late users took equal turns. Each got about as much time as its own commits cost, so none gained on the log, and none became cheap again.
- A resumed connection joined its user's others while it was still seconds behind. They all waited for its replay, and became late too.
- Behind any change of the catalog a user got no shared totals, and counted the rows alone.
- The cache kept the plans of eight catalogs, so each late user planned its queries again at all the others. This part came after 5b3f869.
- A replay went on to its end after its client had left.

**Fix.** Every other turn of long work goes to the user who is nearest to the present, so late users catch up one after another (`engine/turns.go`).
A connection joins others once it is within 100 ms of its shard. Late users share totals. Plans stay while the log has their catalog.
A replay drops a client that has left at the end of the log's segment.

**Cost.** While users catch up, other long work, such as a costly first result, may get half of the turns that it had. The latest users wait for the others.
Totals for late users stay a minute after their last use, within the bound on all totals.

**Measured,** from each kill of all nodes until the next, three times in a run, on a host with other work. That includes about 5 s for the nodes to start and the recorder to pause. The last figure also has the run's end.

| build | seconds | `expired` |
|---|---|---|
| 5b3f869 | 11, 21, 29 | not compared |
| cd11e14 | 34, 76, 65 | 18 |
| with the fix | 18, 24, 22 | 2 |

On the stand-in, two kills of all nodes at a bulk commit took 24 and 21 s. The new turns and joins alone did not cure it. On four cores, with only those, the clients were still late after 40 s.

**Two more causes** showed on idle cores too, and are fixed: [totals were added up again at each catalog](totals-by-catalog.md), and [a takeover decoded a huge transaction twice](decoded-twice.md). The table above is from before those fixes.

**What remains.** Results are stale while a reader takes in a huge transaction. A backlog goes only as fast as the cores have time to spare, and the user who is furthest behind is last. In one run through all 38 faults, one client took 42 s
after all nodes had been starved, where the recorder allows 30. A build shared the cores then. Two more such faults, with no build beside them, kept that limit. No order of work can keep such a limit: every missed commit is owed as a step, so the last client waits for the sum of their costs.
`engine`'s `TestEveryClientIsCurrentHalfAMinuteAfterAnOutage` shows that on a simulated clock, with 40 s of steps for one core, and is expected to fail.

**A slow copy.** Copying 40,000 rows again was once seen to take over 60 s with `--max-tables-mib 1` on busy cores. With no queries or writes beside it, that took 0.2 s, and 1.2 s for rows of 2 kB.
With a `GOMEMLIMIT` of 400 MiB and wide writes to three tables that were being copied, 400,000 narrow rows took 30 to 51 s, and 46 s at 44c5b365. The cause was not looked for.

**A false warning.** Nodes also logged that connected clients had fallen further behind than they had memory for, and reset them, with little memory in use.
The log looked at its readers every 234 ms and dropped segments by that look, which missed a resume that had begun since. It also overlooked a connection that waited to join others.
Now it looks again before each drop, and such a connection is listed.

**Tests.** Those of `engine/late_test.go`, and `TestLateUsersShareASummary`.
