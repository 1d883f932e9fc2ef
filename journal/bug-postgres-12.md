# A stalled node kept a migration waiting

**How it showed.** With the only node stopped while it read a table, `ALTER TABLE` waited for as long as it was allowed to.

**Cause.** Only the node itself ended the read.

**Fix.** Pooled sessions set `tcp_user_timeout` and `idle_in_transaction_session_timeout` to 5 s, so the server ends it. A first copy marks a
table whose read was cut off.

That alone made a read fail for good if one chunk took 5 s to decode, as a row of 17 MB did under the race detector. So a read waits for its decoders
for at most 250 ms at a time, and ends its transaction before the last of them (`TestSlowDecodersDoNotEndARead`).

**Cost.** A node that takes nothing for 5 s reads that table again. `tcp_user_timeout` does nothing on a Unix socket, so there a node that is paused
amid a large table still holds the lock until another evicts it.

**Test.** `TestTheServerEndsAReadWhoseNodeHasStalled`.

**Open.** `TestAStalledReadOverAUnixSocketLetsAMigrationPass` shows that case. `statement_timeout` cannot end a session that is blocked in a write, and
`transaction_timeout` needs version 17 and would also end every healthy read of a large table.
