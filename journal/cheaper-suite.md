# A cheaper suite, and tests for a change

Topic: Testing and measuring

**The problem.** `.ci/run` took 22 minutes on 32 cores, and its jobs held 659 core-minutes. [The queue](one-queue.md)
wastes almost nothing, so only less work helps. For 15 minutes the jobs may hold about 430.

**The result.** The steps below were predicted to give 20 minutes. A full run on 32 cores, with the witness's and other new tests, took 18.6 from a clean clone, and its jobs held 541 core-minutes. **The 15 are missed.**
The other figures are single runs on 4 cores of a busy 32-core Xeon, on PostgreSQL 18.
Those "before" that are in seconds of a job come from `.ci/times.tsv`, which an earlier full run recorded.

## What each step gains

| Step | Gain by itself |
|---|---|
| One survey of time zones for each installation | 14 short tests of `source` on one core, twice each way: 87 and 86 s of CPU, then 57 and 57. The latter still made the first surveys |
| That, with one `initdb` for each installation and the servers' files in memory | The tests that share a survey took, in `source`, 1,363 s and then 885. In `e2e/host` 1,058 and then 777. The cases 492 and then 292 |
| The longest computations of `window` and `planner` leave the race detector | 17.5 core-minutes, then 3.7 |
| A zone's digest is made a period at a time | In a node, 0.21 s of CPU for each survey and then 0.04, and half the garbage. The survey's 2 s did not measurably change |

The pass on PostgreSQL 15 was not measured. The 70 assume that it gains as the other did.

## The survey

A survey that is cheap for real nodes too would have been better. But about 1.5 of its 1.9 s are PostgreSQL's, which
formats 2.7 million moments. Only a superuser can read the zone files, so nothing cheaper shows that two servers have the
same ones. `pg_timezone_names` shows only the present, and the version says nothing of a system's own files.

So tests keep the answer in a file. That takes a switch in the product, because real nodes run in `e2e`. The options were:

- **A hook that only tests link.** `pgtest` would import `zones`, whose tests import `pgtest`. The command would need another build.
- **A setting of the server alone.** A database's owner could then choose a path on a node's disk.
- **A variable alone, with the version as the key.** The suite has two installations of one version.
- **Both, which was chosen.** The variable gives the directory, and the setting is hashed into the file's name.

Only a first description uses the file. A survey after a reload or a restart is real, since tests write during those on purpose.
All of `e2e/faults` keeps its own surveys, and so does each test whose name speaks of a copy, a takeover, a failover or a crash.

## What lost

- **Checks of pointers for all of `window`'s seeds.** They made those 30% slower. They also ended the test of cold rows with a false alarm:
  Pebble's generic map hides a pointer, and was compiled into a package that has the checks. So `long` is a pass of its own, with two seeds.
- **Fewer cores for long tests.** The guess was that a serial test leaves one of its two idle. The nine longest outside the
  fault tests used 1.2 to 2.0, and 82% in all. So did 35 jobs of `source`, `e2e/host` and the cases.
- **Cutting `.ci/test` down to the packages that start a server, when `.ci/run` calls it.** By the recorded times that saves about 11 core-minutes.
  But the README's command once failed on Debian unnoticed, and tests that need slow work fail only without the race detector. It now runs whole, once, on Debian's server.

## What is left

After the survey, profiles are flat. PostgreSQL takes 55 to 65% of a test of `source`, mostly to plan and run queries
of its catalogs in new sessions. No function has 3%. The core-minutes below are estimates.

| Step | Core-minutes | Why it was not taken |
|---|--:|---|
| Let tests share cores | Up to 100 | It takes several full runs to show that nothing flakes |
| The pass on PostgreSQL 15 on a second machine | About 100 | There is one machine |
| Share the survey in fault tests and tests of copies | 25 | It changes their timing |
| One round of SCRAM in place of 4,096 | 13 | Logins are about a fifth of a short test under the race detector. It changes the timing of every reconnection |
| A shorter run of the sample of faults in `bench.md` | 8 | It runs for 60 s, and its audit for minutes. It changes the load of a test with faults |

## Tests for a change

`--changed` follows imports, and the paths that a test's source names. A list of who reads which file would go stale.
Three readers still need a line, because they compute their paths. Any change to the product affects all of `e2e`,
so it saves most for changes to tests, docs and clients.

`--stress` compares each function's source with the base. By files, a pure move would have stressed hundreds of tests.
Each repeat is a process of its own, as in CI. `-count` would also fail tests that only cannot run twice in one process.
