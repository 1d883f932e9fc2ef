# A stalled node kept a migration waiting

**Found by** a review of 5b3f869, by models.

**How it showed.** With the only node stopped while it read a table, `ALTER TABLE` waited for as long as it was allowed to.

**Cause.** Only the node itself ended the read.

**Fix.** Pooled sessions set `tcp_user_timeout` and `idle_in_transaction_session_timeout` to 5 s, so the server ends it. A first copy marks a
table whose read was cut off.

That alone made a read fail for good if one chunk took 5 s to decode, as a row of 17 MB did under the race detector. So a read waits for its decoders
for at most 250 ms at a time, and ends its transaction before the last of them (`TestSlowDecodersDoNotEndARead`).

A Unix socket has no `tcp_user_timeout`, and a session that is blocked in a write ignores every other timeout. So there a second session runs a loop in the
server for as long as the read lasts. It ends a read that has sent nothing for a second while someone waits for it, or else for a minute. A cursor `WITH HOLD`
would need no second session, but it plans a query, which runs the functions in the table's indexes, and it spools the table to the server's disk.

**Cost.** A node that stalls reads that table again. Over a Unix socket, tables are read one at a time, where a first copy over TCP reads three.

**Test.** `TestTheServerEndsAReadWhoseNodeHasStalled`, `TestAStalledReadOverAUnixSocketLetsAMigrationPass` and `TestTablesAreCopiedOverAUnixSocket`.
