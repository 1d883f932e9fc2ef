# One queue for all tests

**The problem.** `.ci/run` took 34 minutes on 32 cores. It had ten phases in a row, most of which kept a third of the
cores busy, and nobody knew what any test cost. The README's command took hours on 2 cores, and counted cores with
`getconf`, which ignores `taskset`.

**The choice.** `internal/lab/suite` builds each binary once, lists its tests, and runs them from one queue, longest
first, each job pinned to cores of its own. `docs/internals/testing.md` describes it.

## What was measured

All figures are single runs on 11 cores of a 32-core AMD EPYC whose other cores were busy.

The full suite, less its two scripts, took 35 minutes there: 6,051 passed, none failed and 149 skipped. Its jobs held
331 core-minutes and used 260. Replaying those jobs' times through the queue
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

## When the suite had grown to 986 s

With 7,183 tests and subtests, `.ci/run` took 986 s on 32 cores: 50 s to install, 29 s to build, and 907 s in the queue. The jobs held
474 of the queue's 484 core-minutes, and used 377. So order was not the trouble: a replay with the true times saves 1 s.
For 720 s the jobs may hold 342 core-minutes. **That is missed.** A replay with the gains below predicts about 905 s.
Its factors come from these single runs, but for a guess of 6% for the other tests that start many servers, and of 20% for the rest of `window`.

| Change | Gain by itself |
|---|---|
| The property tests' oracle plans a query once for each catalog, and not after every commit | One seed of two tests of `window`: 16.7 to 7.6 s of CPU. One of `TestEveryStepUnderChurn`, with the race detector: 21 to 7 s |
| The planner's answers read the whole catalog once after each statement, and otherwise only the views | 114 to 32 s, with the last change |
| `follow`, which sets up most tests of `source`, surveys the time zones once in a process. Every other copy still has its own survey | Its copy: 2.5 to 0.25 s, with the race detector. With the next two changes, on 15: `TestAnswersOnPostgres` 194 to 124 s, and 79 other tests 373 to 258 s |
| A zone's digest is made a period at a time. Nodes gain that too | A first copy with the race detector: 2.95 to 2.5 s |
| The servers' files are in `/dev/shm` | Four files of answers: 17.5 to 15.8 s of CPU. In tests that do little but start servers, opening files took 18%, much of it ext4's search for an inode that was not deleted lately |

`.ci/test` on 2 cores, from a clean clone with other modules in Go's cache, took 627 s on 15.18 before these, beside another build. After them it took 460 s on 15.18, and 501 s on 18.
Of those, building was 170, 90 and 115 s.

What is left, largest first. The core-minutes are estimates.

- **Cores that are held and idle: 97, as measured.** Tests that keep real time need them in bursts. Sharing them is the largest step towards 720 s, and needs several full runs to show that nothing flakes.
- **The survey of time zones in real nodes: 30.** It is about a third of a short test in `e2e/host`, with 1.2 s of it in PostgreSQL. Other spellings of its
  query gained 4% or lost the offset. Skipping it takes a switch in the product that only tests would use, and would shorten the copies that fault tests write beside.
- **`initdb`: 10.** A template needs its system identifier patched in the control file and in the log.
- **SCRAM's 4,096 rounds under the race detector: 7.** Fewer would bring the statements of every fault test closer together, and no full run was left to try that.

A wrong guess: that the planner's test paid for PostgreSQL's JIT. A document takes 90 ms without it.

## From 846 s

**720 s is still missed.** The first three changes below remove about 15 core-minutes, which predicts about 820 s. No full run measured that.

| Change | Gain by itself |
|---|---|
| Each server is a copy of one `initdb`, with a new identifier in its control file and its log | Eight starts, one of which makes the template: 5.0 to 3.3 s of CPU on 18, and 4.1 to 2.5 s on 15. That is about 4 core-minutes, where 10 were guessed |
| The longest computations of `window` and `planner` run without the race detector. None is a fault test. They lose its checks of pointers, which the other tests of both keep | About 7 core-minutes, by the recorded times |
| The quick suite leaves its longest tests to the full one | Its queue on 2 cores: 386 to 288 s. With building it took 609 s before and 377 s after, but the first had a colder cache: 219 s against 88 |

What lost:

- **A cheaper survey of time zones.** It takes 1.13 s of PostgreSQL's CPU and 0.2 s of the node's. For 600 zones the digest takes 0.71 s as it is,
  0.67 s over a ready array, and 0.53 s as that array's text. A hash of the array cast to `timestamp[]` takes 0.2 s, but cannot see abbreviations.
- **A switch that skips the survey, and fewer rounds of SCRAM.** By estimate they save 20 and 7 core-minutes. Both change the timing of hundreds
  of tests that keep real time, and even together they do not reach 720 s.
- **`GOGC=400`, or one thread, for tests that only compute.** One seed of `TestRandomTotals` took 11.5 s with either, and 8.8 s without, in single runs on a busy machine.

## A search for tests that fail by chance

Prebuilt binaries ran for an hour on 6 cores with `-race -tags invariants` and `GOMAXPROCS=6`, cheap and lately changed tests most often.
Two or three processes often shared a core, and fault tests had 2 cores in place of 3. Some processes were also stopped for 5 to 120 ms
about ten times a second. `source` and `e2e/host` were not part of it.

| Tests | Different ones | Runs | Failed |
|---|---|---|---|
| Packages | 879 | 8,352 | 0 |
| New ones among those, repeated within a process | 72 | 9,436 | 0 |
| `e2e`, `e2e/docs` and `clients` | 140 | 1,124 | 0 |
| `e2e/faults` | 39 | 132 | 0 |

Most costly tests ran only once or twice, and the very longest not at all, so this says little about them. Nine batches of `store` passed
the search's own limit of two minutes: a test with parallel subtests reports 0 s, so it took those for cheap ones.

Reading found three weak spots, none of which had failed:

- The demo calls a write stale if it does not show within 2 s, and its tests then waited in vain for the notice of success. They now hold that timer.
- A node's chip moves when its neighbour's text changes, so a click could miss. That test now presses Enter.
- A test of `store` doubled the ranges of a request that other tests share.

A wrong guess: that the demo's random traffic could revoke a user whom the tests sign in as. It touches only multiples of 19.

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
