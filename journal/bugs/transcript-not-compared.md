# A transcribed commit might never be compared

**Found by** reading [its design](../transcribing-the-log.md#design). No wrong answer is known from it.

**Cause.** The reader delivered a commit from the physical log, and kept its digest in memory until logical decoding had sent the same commit. That is some milliseconds later, or up to 65,536 commits
if the sender is behind. A takeover, a lost connection or a restart dropped those digests. So a bug of the scribe's that shows only in those commits would leave wrong rows, with no copy to end them. The same bug in any other commit has all tables copied.

**Fix.** The digests go into the log, and the next stream compares them.

- An entry that is passed on before it is compared has a `Claim`: its digest, and the last commit that had been compared. A batch has them after its receipts, where earlier releases do not look, so the format stays.
- The slot is confirmed only up to what has been compared, and a new stream skips nothing after that.
- It makes digests of the commits up to its head, which needs no catalog, and requires the same commits with the same digests. A difference has all tables copied, as any other does.
- That is judged only when the head has come with its own time. A server that has lost the head in a failover has another history, and nothing was misread.

| option | why not |
|---|---|
| Compare the logged rows with newly decoded ones | The next reader lacks the catalogs of the commits before its head, and a copy's backlog changes their ops. |
| Keep the digests for the same node's next stream | It leaves out takeovers. |
| Copy all tables after a stream that ended with digests | That is nearly every takeover under load. |
| Deliver only what has been compared | That is `--db-logical-only`, whose p99 was 30 to 40 ms against 18 to 30. |

A first attempt stopped at the belief that this takes a new format, and that a takeover could no longer skip a large transaction. One of over 16 MiB is never transcribed, so it is compared by definition, and still skipped.

The first version read a commit's position after giving it to the fence, which recycles it. The race detector showed that in 2 of about 70 runs of another test.

**Cost.** 8 bytes of log for each transcribed commit, and about 6 for its batch. A takeover is sent again what the logical sender was behind, which is usually some milliseconds of commits, and at most 65,536.

**Left.** A reader of an earlier release compares nothing. Nor does a node for the commits before a checkpoint that it has just fetched.

**Tests.** `TestWhatAStreamHadNotComparedIsComparedByTheNext` plants a wrong digest on a real server. `TestTheNextStreamComparesWhatTheLastHadNot`, `TestBatchesTellWhichCommitsAreYetToBeCompared` and `TestWhatIsYetToBeComparedOutlastsARestart` have the parts.
