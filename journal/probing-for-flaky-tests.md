# Probing for tests that fail by chance

Topic: Testing and measuring

## Problem

Three of five full runs at hand-over had failed, each on one of about 9,200 tests, and never on the same. A full run takes 475 core-minutes, so repeats cannot find a test that fails once in a hundred.
As [before](tests-that-assumed-one-log.md), we made rare orders the usual ones in a scratch build, through `go test -overlay`.

## Does the probe see anything?

Our first probe waited 1.3 s after a stream opened, and slowed the logical stream. No test showed a race under it, which proved little.
We then put back [the bug that had failed the last run](bugs/flaky-scribe-outruns-shelf.md), which four tests share by reading. The probe failed one of the four.
A witness starts only after the stream's first commit, so waiting starts none. With heartbeats during the wait, all four failed in every run, and so did eight more tests on the mended code.
**Try a probe on a known bug before believing its silence.**

## Results

All ran without the race detector, on six cores with two to four times their usual load. The longest two to four tests of the source were mostly left out.

| probe | tests | found |
|---|---|---|
| The logical stream pauses up to 150 ms, and heartbeats precede the first statements | source | [A wrong warning](bugs/slot-holder-never-named.md), and [a test that lost the wrong log](bugs/flaky-word-in-both-logs.md). Six more failed on the probe's own heartbeats, which they count. |
| The witness pauses up to 80 ms, the test up to 1.5 s, and autovacuum comes every 2 s | source | nothing |
| Loans of sessions, the fence's ticks and its own commits are late | source | One test, below |
| A test's processes are stopped at random, for up to 120 to 250 ms | source, fence, setup, lender, cluster, gateway, the Go client, conformance, `e2e`, `e2e/host` | nothing |
| 15 plain repeats | the short tests of all other packages | nothing |
| 1,350 migrations in one test, under the race detector | one | [A heartbeat on an ended session](bugs/flaky-idle-session.md), which any test of the source could have met |

The last find came from measuring something else. A path that every test takes hundreds of times matters more than any one test, and one long loop over it is cheaper than repeating them all.

## Left as it is

`TestTheFirstCopyHasTheTablesThatAutovacuumIsWorkingOn` failed when each of the publisher's statements was 60 ms late. Its autovacuum returns within a second of being cancelled, and the publisher tries three times to get in between.
In three full runs, all 24 tables were published after the first try. Keeping autovacuum away would make it certain, and would no longer test that race.
