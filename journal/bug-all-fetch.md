# One lost disk starts a new history, just after the other nodes have fetched (open)

**Found by** the promise check on PostgreSQL 18, seed 701824978, among overlapping faults.

**How it showed.** After a takeover amid a migration, the logs of all four followers ended with the earlier reader's doubts, and each fetched a checkpoint. Within about a second the new reader was killed, and by its log came back with no data.
No node could continue the history, so all tables were copied again and every client got the reset `history`. No row was wrong.

**Cause.** A node keeps its own copy until the fetched checkpoint is whole, but not until it has the log after that checkpoint. In between, only the reader has what the slot has already let go.

**Narrowed.** They fetched because the standby's log was shorter than theirs. A new reader now takes its peers' log first, for up to 0.7 s, so only nodes that it could not hear or follow then must fetch.
`TestAStandbyThatMissedAMigrationMakesNobodyFetch` shows that.

**Why it is open.** Those can still be all of them. Keeping two copies on disk, or letting one follower wait for the others, was weighed and not built. Either would cover only fetches of under 5 s, since the reader then [confirms alone](bug-known-59.md).

**Test.** `TestTheHistoryOutlastsOneDiskWhileTheOthersFetch` in the simulation is expected to fail. It passes if the disk is lost once the others have caught up.
