# A harmless change during an outage or a takeover reset subscribers

**Found** by the recorder. A role's `work_mem` reset everyone, and an unread column or a foreign key reset its table's readers (known-62).
A new column also did if the table had lost one before the last takeover (record-column-after-takeover).

**Cause.** What lets a look count updates is its inventory, and that was only in one reader's memory.

**Fix.** The stamp has the inventory. We had thought that a logged stamp may be older than the slot, so that its places may have been used again. But each change to one of those rows now logs a new stamp
with the next commit, so any later change lies past the head, where the slot keeps its versions. On another server, or another run of it, nothing was counted [at first](known-62.md).

**Cost.** Each logged catalog is larger by the inventory: 556 kB for 433 kB, with 500 tables of five columns.

**Tests.** `TestANewReaderSparesWhatTheLastWouldHave` and `TestANewReaderCountsUpdatesOnlyOnTheSameServer`. They replace `TestANewReaderCountsNoUpdates`, which wanted the reset.
