# The burst after a bulk update: the fence, and not the pool

Topic: Following PostgreSQL

This was measured on 1015f4a9, whose ticks differ from d8c232bd's. Its two rules now matter only where there is no [witness](the-witness.md).

**Problem.** At `slice` on PostgreSQL the p99 was about 75 ms. A diagnosis left two leads: batching while the pool is behind, and a fence that held some updates for 20 to 50 ms.

## Method

A build with probes ran `slice` at 20,000 tx/s on PostgreSQL 18, with one node of 4 cores, on a machine of 32 that ran nothing else. The host withheld 2 to 35 CPU-seconds from a run.
The update came every 2 s, and the variants took turns, update by update.

With an update every 20 s, 1% of the deliveries is 7,800 for each. So an update's **implied p99** is the 7,800th longest delivery of the commits within a second of it.
It leaves out what is late in the other 18 s, so **it is lower than the benchmark's p99, which we did not measure again.** "From the engine" counts only the update and later commits,
and no time before the engine had the update. All figures are ms.

## Batching gains nothing

Routing waited as long as the oldest visit had, up to a limit, and only while every worker was awake. These are quartiles of 21 updates each, in three unaudited runs.

| | implied p99 | the same from the engine | from the engine to the last step | core-ms until then, median |
|---|---|---|---|---|
| as before | 36, **48**, 77 | 15, 24, 36 | 103, 118, 134 | 427 |
| routing every 8 ms | 37, **71**, 93 | 14, 28, 39 | 97, 122, 145 | 459 |
| that, and no share for requests or resumes | 42, **61**, 76 | 21, 29, 35 | 86, 110, 135 | 415 |
| both, and 3 ms between reads of the log | 32, **51**, 68 | 18, 22, 34 | 92, 99, 107 | 375 |
| both, with three workers that never yield | 35, **45**, 78 | 17, 27, 37 | 107, 114, 127 | 419 |
| both, but routing every 16 ms | 35, **67**, 88 | 20, 26, 40 | 96, 105, 125 | 397 |

We had expected paced routing to nearly halve the last step, as it had seemed to on a noisy host. It saved 10 core-ms of routing, and none of visits.
Probably too few users hear twice within 8 ms. One who waits longer already gets all its steps in one visit and one write.

Requests and resumes take 18 of the 427 core-ms. In a profile of seven such windows, of 513 each, socket writes took 141, windows 124, applying 43, routing 30 and encoding 25.
We saw no upkeep among the functions that took 4 or more, so we did not try putting that off.

## Why the fence held an update

It held 13 of those 126 updates for over 12 ms. **Each time a tick was under way, and took 19 to 58 ms,** where 2 is usual. Some were slow in listing the locks, and some in the probes.
The commit wakes hundreds of backends, and we take the tick to wait for a core or a lock among them. A glance needs a tenth of the time.

So there was no [census](census.md) just when it was worth most. Two rules can end one there:

- Writers queue for the update's rows until nothing commits. After 10 ms of that the stream counted as quiet. It now counts as *dammed* while 16 writers are running, for up to 2 s after it was busy, and the census goes on.
- In the burst the sender is late, and four glances that passed nothing caused a tick. That is now 16 while the stream is short of the last snapshot, and has passed no unknown ID.

Four more runs switched six changes on and off in all 64 combinations, three times each. These are means with their standard errors. The last run was audited, and none of its 192,675 results was wrong.

| | updates | implied p99 (median) | from the engine | to the last step | held 12 ms or more |
|---|---|---|---|---|---|
| neither rule changed | 51 | 70 ± 6 (59) | 33 ± 4 | 126 ± 9 | 4 |
| a census while dammed | 47 | 60 ± 5 (50) | 23 ± 2 | 107 ± 4 | 3 |
| 16 glances | 47 | 57 ± 5 (49) | 23 ± 2 | 104 ± 4 | 2 |
| **both, which we kept** | 47 | **49 ± 3** (49) | 20 ± 2 | 100 ± 4 | 0 |

This is the best of several comparisons, so expect a smaller gain. The update's own wait in the fence fell by only 2 ms on average, and explains little of it. Perhaps
listing the locks also held up the primary's writers, and made the burst larger. We did not measure that. Some commit of the next 100 ms still waited 12 ms in the fence after 11 updates, against 12.
The measured build also allowed 16 glances at the end of the log, where they cannot help.

The other four, each on for half of the 192 updates, were dropped:

| | implied p99, off and on | to the last step, off and on |
|---|---|---|
| routing every 3 ms | 57 ± 3, 61 ± 4 | 111 ± 5, 108 ± 3 |
| no share for requests or resumes | 59 ± 4, 59 ± 3 | 113 ± 5, 106 ± 3 |
| 3 ms between reads | 58 ± 3, 60 ± 4 | 113 ± 5, 107 ± 3 |
| three times the share for promoted users | 59 ± 4, 60 ± 4 | 115 ± 5, 105 ± 3 |

## What it assumes, and costs

It assumes nothing new: only the choice between two proofs has changed, and there is still a tick every 100 ms. With unknown IDs ignored on purpose,
`TestTheCatalogIsRightOrDoubtedAtEveryCommitOfADammedStream` failed in both of two runs.

By the rules, and not timed: a commit that needs a tick after all can wait 16 ms for it, where it waited 4. While a stream is dammed and nothing commits, a migration is noticed within 100 ms, and not 10.

## What is left

- **The sender.** In the seven runs, the median update was sent 15 to 37 ms after its commit, and one in ten after 63 to 85. Updates at this pace may make that worse. The engine had the median one 17 to 23 ms later.
  Counted from there, the implied p99 is 20. So a better pool cannot reach the target.
- **Looks after autovacuum** came 6 to 9 times in a run of about 90 s, and took 7 to 42 ms, or 12 at the median. Three or four in a row took 50 to 75 ms. Probably vacuum
  reports a table and each index in turn, so that the tick after one look raises the next alarm. The probes cannot tell that from a change that came and went, so no look can be left out. We changed nothing.
