# A failover that kept the history's name lost confirmed writes with no word

**Found by** a tester of the outbox, in TypeScript and Kotlin.

**How it showed.** One zone had the primary and the reader, and was cut off and then lost. The other zone's standby had all that its own nodes had read, so they went on without a copy. A write that the lost reader had confirmed was never sent again.

**Cause.** The outbox took a confirmed write for safe while the history's number stayed. But nodes can keep that number only by what they know, and they do not know what a lost peer has delivered.

**Fix.** A confirmed write keeps its receipt. Each new connection is asked about the last one that it has not answered for, and later writes wait for that. If the node calls it lost, all of them are sent again under their keys.

**Weighed.**

| option | why not |
|---|---|
| Nodes start a new history if a failover meets a missing member | That is every loss of a zone, for which the failover without a copy is there. |
| Go by the reset's reason | A client with no subscription gets none, and nor does one whose saved rows are older than the write. |
| Send kept writes again on each connection | Each move between nodes would repeat a minute of writes. |
| Send them again on `unknown` too | A phone that is locked within a minute of a write would send it twice, every day. |

**What is left.** Nodes remember receipts for `--history`. A device that stays away for longer after such a failover hears `unknown`, and takes the write for done. That is [listed](known-outbox-after-failover.md).
The fix to try is in the node: a receipt from past a timeline's fork and before its promotion is absent at any age.

**What failed.** Our first version asked only at the start of an attempt. One that was already waiting for a node then passed the lost writes. Later, [the last write could answer wrongly](again-last-write-vouches-for-lost-one.md), and [a copy held the question up](again-reconnect-amid-copy-stops-outbox.md).

**Cost.** One more question on each connection, for a minute after a write. If nodes have forgotten that write, the next one waits up to 2 s for their answer.

**Tests.** "confirmed writes are sent again if a failover loses them and keeps the history's name" in `clients/js/test/outbox-store.test.ts`, and `TestAConfirmedWriteIsSentAgainIfTheNextNodeLacksIt`.
