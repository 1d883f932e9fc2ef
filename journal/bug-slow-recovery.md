# Clients stay stale for minutes on saturated cores

**Open.** No wrong row came of it, and the results were marked stale.

**How it shows.** Five nodes, PostgreSQL 18 and 508 recorded clients share 6 cores, amid writes, bulk commits and a migration every few seconds. These are single runs:

| | 5b3f869 | 71bf790 |
|---|---|---|
| PostgreSQL, with no fault | all clients current at 8 s | 8 not current after 120 s, and nodes flap between ready and not |
| PostgreSQL, all nodes down at a migration | current after about 30 s | over 30 s, with 28 resets `expired` in the run |
| the stand-in, all nodes killed at a bulk commit | current after 46.7 s | current after 37.9 s |

So it is old on the stand-in. On PostgreSQL it was worse than at 5b3f869 with this seed, and with another neither build was slow. With 76 clients, three runs through all faults had no slow recovery.

**Cause.** Not found. Half of a node's CPU is in `runner.replay`, where each late user applies each commit and each migration alone, so being late makes a user costlier.

**What failed.** Switching off the demotion of busy users in `turns.go`, and keeping the plans of more catalogs. Neither cured it.

**Also seen.** The warning that connected clients have fallen further behind than the node has memory for came three times with little memory in use. From reading, the log looks at its readers only every 234 ms, so a resume near its tail can lose its segment.

**Test.** None yet. It takes minutes on full cores, and no small case is known. Bisecting the fixes under that load is the next step.
