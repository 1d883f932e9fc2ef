# A new history starts although no disk was lost (open)

**Found** in the journal, as the cost of [two](promises-9.md) [fixes](stress-11.md).

**A reader that went on alone, and is then lost for over 30 s.** The slot has let go of commits that only it holds. No fix is possible within the promises: not confirming would let dead nodes make the database keep log, and waiting for it would be an outage with no end.

**A lone node that is killed six times in a row as it loads 256 MiB or more.** It takes that for a lack of memory. Counting only deaths near a limit that it can see was weighed, and not built:
under a limit that it cannot see, it would then never start again, which is worse than a reset.

**Test.** `TestTheHistoryOutlastsAReaderThatWentOnAlone` is expected to fail.
