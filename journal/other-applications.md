# What slowed the other applications

Topic: Latency and load

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree. The bound on windows that grows with users was left out.*

**Problem.** The target for any application is a p99 of 30 ms on two cores a node. We profiled five at `large`, and fixed the worst first.

**Method.** One node on 4 cores of its own, with 8,333 users, on the stand-in, unaudited. The rest of the machine and its disk were busy, and the stand-in's
commits sometimes took over 100 ms. So each figure is from one run unless it says otherwise, and shares of a profile say more than delays do.

## Each change by itself

| change | before | after |
|---|---|---|
| Routes that many cells repeat are seated, and costly ones are weighed once | `school`: weighing took 1.55 cores of 3.2 | under 0.1 core |
| Seated routes are counted afresh far less often | `issue_board`: 0.28 core, and a fifth of the garbage | 0.02 core |
| Leaves and sources fit in 512 bytes | `school` with 2,000 users: marking took 1.29 to 1.36 CPU-seconds, in three cycles | 1.18 to 1.35, which shows nothing |
| Then, a cell's small parts share its object | the same, and 4.0 million objects | 0.75 to 0.82, and 3.4 million. The live heap grew by 5%. |
| A plan that always wins has few contests | `issue_board`: rivals took 0.40 core | 0.24 core |
| With that, reads and loose routes reuse more | 236 MB of garbage a second | 136 MB |
| A read asks for its next rows ahead | `issue_board`: fetching rows took 0.26 core | 0.14 core |
| A begun start is finished first | `issue_board`: the worst second's p99 in seven collections was 24, 26, 213, 238, 557, 590 and 1,704 ms | 27, 29, 47, 51, 53 and 123 ms, by turns in the same run |

**Routes.** A subquery's cell repeats any scan that ignores its row, such as that of the user's own children. So 3% of `school`'s users had 65 to 245 routes on one key, which a router refused.
They were then visited at every commit, and had all their routes weighed each time. A route beyond a bucket's eighth now counts a sixteenth, since it needs no hash
and gets one letter for a whole wide commit. About 900 fit. The planner could hoist such scans, which would save their memory too.

**Objects.** Go marks objects of up to 512 bytes a span at a time, so we expected most from the smaller leaves, and were wrong. The gain came from one-entry maps,
links in pairs, and keys, arguments and a trace's route inside their owners.

**Contests.** Of the 14 costliest queries of `issue_board`, ten never lost a contest, in up to 373 starts each. After 16 wins and no loss, only one start in 16 holds one.
Any start that costs more than the plan has won with, or about 16 ms, still does, and one loss ends the trust. So a user whom another plan would suit may pay what others do, but no more.

**Starts.** A user's steps wait while a start has their scope. Each start had 2 ms, and then went behind all new ones. When a collection took a core and starts queued,
hundreds were thus begun, and all their users waited. A start now keeps its place for 25 ms if its user has live results. The price is that a cheap first result may wait that long for each costly one before it.
Giving long visits the same showed no gain, in two collections.

## Where they stand

Three alternating runs of each build, without and with all these changes and [postponed collections](collector.md#keeping-it-from-a-large-commit), on a machine of their own.
Four workloads ran side by side, unaudited, each with its node on 4 cores and its files in memory. They were measured for 21 to 46 s. The host withheld the most time in the first old run.

| | p99 before, ms | after | cores before | after |
|---|---|---|---|---|
| `issue_board` | no result, 621, 93 | 18, 21, 16 | 3.0 to 3.2 | 2.2 to 2.5 |
| `auction` | 13, 36, 10 | 13, 11, 11 | 1.9 to 2.1 | 1.8 to 2.0 |
| `chat` | 162, 118, 163 | 143, 136, 119 | 1.1 to 1.2 | 0.9 to 1.0 |
| `slice` with `history=2`, at 8,000 tx/s, with its update every 4 s | 178, 93, 78 | 76, 70, 69 | 1.2 to 1.3 | 1.1 to 1.2 |

`issue_board`'s one bulk update in each run ended later: after 245, 736 and 769 ms, against 245 and 141. It hits a tenant at random, and we did not find out whether a change is the cause.

`school` did not end in time in two old runs and all three new ones. The other old run had a p99 of 26 ms on 3.1 cores. On the busy machine, the new build had 20 ms on 1.7 cores, but **refused 39 starts**,
and signing in took 47 s, against the old build's 55. [Both had one cause](#refused-starts-and-runs-without-end).
`tracker` ran once, with only the first change and those to objects: 58 ms on 1.4 cores.

## Refused starts, and runs without end

From here on, the node, the stand-in and the clients shared four cores, and each figure is from one run.

`school`'s 8,333 users hold 1.97 GB of windows, and the bound was 2 GiB on any machine. Its teachers are large users, so they were refused, each time after most of the work.
Their clients tried again, and one got in now and then, which `bench` took for progress. It now waits only while a hundredth of its users get further in 30 s.
With a higher bound nobody was refused, and signing in took 23 s in place of 61.

| the default | why not, or why |
|---|---|
| a quarter of the memory | On a large machine a few costly users could then take tens of GiB, and so could work in progress, which is bounded by a part of it. |
| **2 GiB, or 1 MiB a user up to a quarter of the memory** | Nothing changes for up to 2,048 users. `school` needs 240 KB a user. |

Tables and windows may now take over half of the memory, so a node always gives Go's collector a limit.

The 333 refusals [at the peak](peak-on-many-machines.md) are another matter. That run's log has late nodes that sent users to others, and a saved reading of one node's windows was 156 MB.

The audit was no cause for `school`, where it took 45 s. It was for `issue_board`: see [the audit](audit.md#the-cheapest-plan).

## Starts and bulk commits

| change | before | after |
|---|---|---|
| [Lookouts](lookouts.md) | `org_comments`: 2.2 ms a second for each window | 0.6 |
| A plan is trusted again after 16 more wins, and a first plan that was not very cheap at 64 starts is tried at one in 16 | `school`'s starts looked at 36.1 million rows, of which 23.8 were the winners' | 29.4 million. `news` went from 2.5 times its winner's rows to 1.6. |
| A policy first tries the terms whose subqueries take nothing from the row | `school`'s staff had a cell for each pupil, to ask if it was their child: 0.95 CPU-seconds in ten registers | 0.10 |
| A window seeks a better plan after its step has left, and moves at its next commit | 0.9 of the registers' 2.9 CPU-seconds were spent on that before the steps | none |

With the last two, the p99 of a large school's register, taken every second, fell from 354 to 59 ms. The later run found the day's rows already there, so part of that is not their gain.

Any change to lowering that spends more planning steps leaves fewer for alternatives. Our first ordering of terms did, and the generated test of costs failed for a plan that was no longer made.

Two ideas for queries whose users need different plans gained too little to keep. `issue_board`'s starts looked at 18.9 million rows before the second change above.

| dropped | million rows | |
|---|---|---|
| After 32 contests with no new winner, the other plans get a quarter of their shares | 17.5, with that change | `workload` no longer found its second plan. |
| Also remember each parameter's winner exactly, and start new ones on the plan that mostly wins | 18.0 | `org_comments` went from 4.8 times its winner's rows to 3.9, and a query by label lost more. |

## What is left

- **Commits for everyone.** `chat`'s announcement is 5% of its deliveries, so it is the p99. For each of 8,333 users it takes about 17 µs to write, 15 in windows and their letters, and 2 to route.
  The writes alone are 35 ms of four cores, or 23 at the 11 µs of a quiet machine. So this design cannot reach 30 ms there.
- **`tracker`'s sprint** is 2% of its deliveries. Its last one came after 88 ms, of which 22 went on applying it to the tables. In most other seconds the p99 was under 10 ms.
  A fifth of its work in windows is computing derived columns, for each user anew.
- **A query whose users need different plans** looks at two to five times its winner's rows. Those are the slowest first results.
- **A test in the query itself** still keeps a trace for each row that it rejects.
- **A write to each idle connection** takes 0.2 core for 8,333 users.
