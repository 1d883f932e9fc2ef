# One queue for all tests

Topic: Testing and measuring

**The problem.** `.ci/run` took 34 minutes on 32 cores. It had ten phases in a row, most of which kept a third of the
cores busy, and nobody knew what any test cost. The README's command took hours on 2 cores, and counted cores with
`getconf`, which ignores `taskset`.

**The choice.** `internal/lab/suite` builds each binary once, lists its tests, and runs them from one queue, longest
first, each job pinned to cores of its own. `docs/internals/testing.md` describes it.

## What was measured

All figures are single runs on 11 cores of a 32-core AMD EPYC whose other cores were busy.

The full suite, less its two scripts, took 35 minutes there: 6,051 passed, none failed and 149 skipped. Its jobs held
331 core-minutes and used 260. **It has not been timed on 32 cores.** Replaying those jobs' times through the queue
gives 11.0 minutes on 32, scripts included. Building adds about half a minute with a warm cache, and so does `npm ci`.
That is at the limit of 12 minutes, and a new machine's installations come on top.

| Core-minutes | Held | Used |
|---|---|---|
| `e2e/faults`, with the race detector | 74 | 58 |
| `e2e` | 57 | 37 |
| `source`, on 18 and on 15 | 46 | 40 |
| `e2e/host`, on 18 and on 15 | 39 | 33 |
| `e2e/docs` | 23 | 17 |

`.ci/test` passed from a clean clone on 2 cores in these times, all before it had recorded times to order its queue by:

| PostgreSQL | Go's cache | Time | Of that, building |
|---|---|---|---|
| 15.18 | Empty | 9 min 48 s | 2 min 42 s |
| 18 | Only of other modules | 9 min 3 s | 1 min 30 s |
| None | Only of other modules | 6 min 22 s | 1 min 26 s |

## What each change gains

| Change | Gain by itself |
|---|---|
| One queue for all phases | Nearly all. The jobs use 79% of what they hold, and 260 core-minutes in 34 minutes on 32 cores were 24% |
| Several waiting tests in one job | Not isolated. With a job of 2 cores for each, the first ten tests of `e2e` used 0.5 to 1.4 cores. That run was stopped |
| Batches of quick tests | A binary with the race detector sleeps 1 s as it exits. For 1,759 tests that would be up to 29 core-minutes |
| The command linked once | About 7 s in each end-to-end process on a busy machine, and there are some 50 |
| `window`'s seeds without the race detector, and two with it | 10 core-minutes now. All seeds with it were not run: an earlier sample puts them near 40 |
| Jobs that need every core go first | Not isolated. Before it, the quick suite with PostgreSQL 18 held 14 of the 15 core-minutes after its build |
| Warming the cache of `-trimpath` builds during installation | Not measured. The test of packages took 229 s on 2 cores without it |

## What lost

- **Sharing cores between jobs by their recorded load.** It could win up to 71 core-minutes, or 2 minutes on 32 cores.
  But a test's conditions would then depend on its neighbours, and a pass on 11 cores would say little about 32. Try
  it first if the suite outgrows its limit.
- **One `initdb` template.** By estimate it saves 14 core-minutes. Every copy would have one system identifier, and the
  product tells servers apart by that.
- **A job for each guard and seed.** Their names are known only at run time. A wider job runs them in parallel with no
  list to keep: the 58 guards take 225 s on 6 cores. Only tests with serial subtests are split, by patterns, and one
  last part takes what matches none.
- **`gotestsum`.** It records times, but neither orders nor pins. Reading the verdict lines takes 40 lines.
- **An injected clock for the tests that race a timer.** None got one. The gateway's expiry and patience act through
  the socket's deadlines and the kernel's send queue, and the tests of huge transactions and retention span real
  processes, so a fake clock would skip the path under test. The tightest have a job to themselves instead. The
  visitors' tests in `engine` still need work that takes about four times a limit. They should inject its cost once
  a job's limits are passed in as one value.

## What pinning nearly cost

A node takes its shards from `GOMAXPROCS`, which follows the mask. On 2 cores every fault test would have had one
shard, where it had four. So each job gets a `GOMAXPROCS` of at least 6.

Two tests of `peers` pinned their processes to cores 0 and up, whatever their own mask. They now ask `testkit.Cores`.

## Failures found

- `TestMergedStepsNameTheirSpan` hung in the first run, and again within 300 repeats. A merged step that is due within
  100 ms of a flush waits for the shard's next look, which a heartbeat brings about. The engine's harness has none.
  Its merging clients now repeat their await. Of 600 repeats none hung, and one took the 100 ms.
- Two tests used collations that PostgreSQL 15 lacks. Those queries moved to files of their own that name the release
  they need, so the others still run on 15.
- `TestTheCountOfBytesIsNearTheHeap` failed once in a new batch: its first query seemed to take 98 kB, and 608 kB were
  counted. The likely cause is what earlier tests left in pools, which outlasts one collection and so was freed during
  the measurement. It now collects twice, with the same limits.
- `TestNodePage` failed in the first run on 32 cores, which took 13 min 33 s: its two nodes were given one peer port. The test asked the kernel
  for ports in two calls and let go of them in between, so it could get one twice. It and the two other tests that hand a port to
  another process now take theirs from `testkit.FreePort`, which holds each until the test ends.
