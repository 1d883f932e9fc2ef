# One lost disk starts a new history, just after the other nodes have fetched (open)

**Found by** the promise check on PostgreSQL 18, seed 701824978, among overlapping faults.

**How it showed.** After a takeover amid a migration, the logs of all four followers ended with the earlier reader's doubts, and each fetched a checkpoint. Within about a second the new reader was killed, and by its log came back with no data.
No node could continue the history, so all tables were copied again and every client got the reset `history`. No row was wrong.

**Cause.** A node keeps its own copy until the fetched checkpoint is whole, but not until it has the log after that checkpoint. In between, only the reader has what the slot has already let go.

**Narrowed.** They fetched because the standby's log was shorter than theirs. A new reader now takes its peers' log first, for up to 0.7 s, so only nodes that it could not hear or follow then must fetch.
`TestAStandbyThatMissedAMigrationMakesNobodyFetch` shows that.

**Narrowed again.** Those could still be all of them. Now such a node waits while only one peer has as much as it would give up, and another is getting there (`member/retold.go`).
It takes no checkpoint from a peer that has less than its own disk, and goes back to that disk if no other is left.

**Cost.** All but one of those nodes are stale for one more fetch, and at most 5 s longer.

**Why it is open.** In a cluster of two, no other follower can go first. Nodes that cannot hear each other do not wait. After 5 s the reader [confirms alone](known-59.md), so a longer wait would save nothing.
Keeping two copies on disk would cover the first two cases, and was not built.

**Test.** `TestTheHistoryOutlastsOneDiskWhileTheOthersFetch` in the simulation. Its part for two nodes is expected to fail. It used to wait until all followers were fetching, which now takes over 5 s, so it loses the disk after the first fetch.
`TestNodesGoBackToTheirTablesIfAFetchFails` needs both to fetch at once, and so keeps them from hearing each other.
