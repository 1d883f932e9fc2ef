# A transcribed commit may never be compared

**Found by** reading [its design](../transcribing-the-log.md#design). No wrong answer is known from it.

**Cause.** The reader delivers a commit from the physical log, and keeps its digest in memory until logical decoding has sent the same commit. That is some milliseconds later, or up to 65,536 commits
if the sender is behind. A takeover, a lost connection or a restart drops those digests. So a bug of the scribe's that shows only in those commits would leave wrong rows, with no copy to end them. The same bug in any other commit has all tables copied.

| option | why not |
|---|---|
| The next reader compares from the slot's confirmed position | It has nothing to compare with. It decodes no rows up to its head, since it lacks their catalogs, and the log has no digests. |
| Log each commit's digest | It would close the gap. It takes a new format, and 8 bytes for each commit. The slot must then stop at what has been compared, and a takeover could no longer skip a large transaction that it has. A false alarm there resets everyone. |
| Keep the digests for the same node's next stream | It leaves out takeovers, and needs the same limits on the slot. |
| Copy all tables after a stream that ended with digests | That is nearly every takeover under load. |
| Deliver only what has been compared | That is `--db-logical-only`, whose p99 was 30 to 40 ms against 18 to 30. |

None was built.
