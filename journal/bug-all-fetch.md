# One lost disk starts a new history, just after the other nodes have fetched (open)

**Found by** the promise check on PostgreSQL 18, seed 701824978, among overlapping faults.

**How it showed.** After a takeover amid a migration, the logs of all four followers ended with the earlier reader's doubts, and each fetched a checkpoint. Within about a second the new reader was killed, and by its log came back with no data.
No node could continue the history, so all tables were copied again and every client got the reset `history`. No row was wrong.

**Cause.** A node keeps its own copy until the fetched checkpoint is whole, but not until it has the log after that checkpoint. In between, only the reader has what the slot has already let go.

**Narrowed.** They fetched because the standby's log was shorter than theirs. A new reader now [takes its peers' log first](bug-slot-after-takeover.md), so only nodes that it could not hear or follow then must fetch.

**Why it is open.** Those can still be all of them. A fix for that takes keeping two copies on disk until the new one has reached the slot, which changes how a directory is replaced and opened after a crash. It would cover only fetches of under 5 s, since the reader then confirms alone for the sake of P8.

**Test.** `TestTheHistoryOutlastsOneDiskWhileTheOthersFetch` in the simulation is expected to fail. It passes if the disk is lost once the others have caught up.
