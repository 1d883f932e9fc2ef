# Warning before the slot is lost

Topic: Following PostgreSQL

*From commit 1015f4a9, which never landed. None of its code is in the tree.*

**Problem.** PostgreSQL keeps a slot's log from the start of the oldest open transaction that has written. One that outlasts `max_slot_wal_keep_size` ends the slot although every node is current, and nothing warned of it:
`fanlight_slot_unconfirmed_bytes` stays near zero.

**Choice.** Every 2 s the reader compares the slot's restart point with the cap. From half of it, the log, `status` and an alert say so. The holder is the oldest running transaction, in any database or prepared,
if it is no younger than the slot's `catalog_xmin`. Any login can read those two, which is not so for a transaction's start time. `safe_wal_size` was not used, since it moves by whole segments.

**Not built: fetching only the key ranges that differ.** By reasoning, it saves less than it seems to.

- To give a range's checksum, the primary reads and prints every row, as it does for `COPY`. Nodes must print all theirs too. Only the network and the loading are saved.
- A query by key is planned, which can run the functions in a table's indexes. [Copies avoid that](rewritten-tables.md#large-tables). Tables without a key have no ranges.
- The commits in the gap are gone, so everyone is reset anyway, and the new slot still waits for the same transaction.

It would pay for tables on disk in a large cluster, where each peer fetches a whole checkpoint. The differences would then have to be an entry of the old history.

**Test.** `TestTheTransactionThatEndangersTheSlotIsNamed`.
