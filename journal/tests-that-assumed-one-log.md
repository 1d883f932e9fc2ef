# Tests that assumed one log

Topic: Testing and measuring

## Problem

A full run failed `TestALargeTransactionIsCostlyUntilItIsConfirmed`, on a commit on which the run before had passed it. It passed 16 of 16 times alone.

Since [rows also come from the physical log](transcribing-the-log.md), a heartbeat can be applied before the logical stream has read what precedes it. The tests' `catchUp` had always
meant both. A scribe starts about a second after its stream, so a short test meets one only on a busy machine.

## Finding the whole kind

Repeating tests finds such a race by luck. So we made the rare order the usual one, in a scratch copy: the harness waited 1.2 s after opening a stream, and the logical stream slept
120 ms after its reads. Then all of the package's tests ran once.

| test | under the probe | cause |
|---|---|---|
| `TestALargeTransactionIsCostlyUntilItIsConfirmed` | failed 3 of 4 runs alone | The lead, and a gap in the product: of a commit that a scribe had passed, the stream saw only a digest, so it never counted as costly. |
| `TestASenderThatSeemsBusyAndSendsNothingIsGivenUp` | failed | Its heartbeat came by the other log, so `catchUp` saw no error. No full run had shown it yet. |
| `TestAStreamKnowsThatItsLinkIsTooSlow` | failed | The probe's own fault: a node that sleeps does not wait for its link. |

## Options

| option | verdict |
|---|---|
| Wait for the asserted state in each of the two tests | It leaves the trap for the next test. |
| Turn transcripts off in these tests | They would no longer test the default. |
| **The harness waits until the logical stream has borne out what is applied** | Chosen. No assertion changed, and each transcribed commit of each test is now compared before the test goes on. Tests of the lead itself hold the sender, and skip the wait. |

A commit now counts as costly where it arrives, from either log. Our first guess was that the harness alone was at fault, and the test still failed 4 of 6 runs with only that mended.
With both, the two tests passed 10 of 10 runs under the probe.

A model that had not written the change found one test that it weakened. `TestAStreamEndsOnlyIfItsSenderCannotBeHeard` stops the sender while heartbeats keep coming by the other log, and the new wait
held it at the first. A planted bug, which took a transcribed commit for a sign of the sender, passed it. That test now skips the wait, and fails on that bug.

## A second one, with another cause

Two stressed rounds of the newest tests then failed `TestAMigrationThatUndoesItselfResetsNobodyOnABusyServer` once. It passes if one of five migrations brings no doubt, and its comment blamed a starved witness.
We believed the comment, and made a look wait for the witness. Of 50 migrations on busy cores, 19 were then doubted, against 18. So that is not in the tree.

Printing the doubts showed that all 35 of another 100 were about one custom setting, `fanlight.looked_at`. The setup's own functions name it, so it counted as the application's. A session has an empty value of it
once it has set it, and looks read the settings from any session of the pool. So the catalog went to and fro. It reset nobody, since no query reads that name.
The search for named settings now leaves out the setup's functions, and 0 of 50 migrations were doubted. A test that allows retries had hidden a failure rate of a third.

## A third, whose cause is not proven

One full run failed the case "no commit in the span" of `TestAnUnwatchedAttributeIsDoubtedWhereAHeartbeatCouldShowIt`, and 47 loaded repeats passed. By reading, the fence can make a commit of its own after
the test's last heartbeat. That commit then lies in the span, and the doubt is right. The test now makes sure that its heartbeat was the last transaction, and starts again if not. It did not have to in 72 cases.
