# Receipts: whether the database still has a write

Topic: Clients and sign-in

## The problem

`mutate` and `waitFor` took a position. After a failover the new primary's log passes that position at once, so a lost write was [reported as done](bugs/clients-lost-write-reported-as-done.md). An outbox cannot rest on that: it would drop the very writes that it must send again.

| option | why not |
|---|---|
| A timeline beside the position | A crash that loses asynchronous commits makes no new timeline. |
| The transaction's ID, and `pg_xact_status` | A new primary gives the same IDs again, and each wait would be a query to the primary (P8). |
| A row in a table of receipts | It needs a table, grants and cleaning in the application's database, and every node would store it. |
| A random ID in a logical message | Chosen. It commits or is lost with the write, needs no grant, and is in the stream that nodes read anyway. |

## Three outcomes, not two

The plan was to give `08007` once a heartbeat from after the call has passed without the ID. But most failovers start a new history with a fresh copy, and a write that survived is then in the copy and not in the log. So a node has to know from where on it has seen everything, and a receipt has to say whether its commit would lie after that.

It carries the position of its own message, which is before its commit. That alone was wrong after a dump and restore, where the new server's positions are small and a surviving write would be called lost. So it also has the primary's time, which must be after the first commit that the node saw. Either test alone can fail, the second when a clock is set back. Anything else is `unknown`.

The cost: a write that survived such a failover is `unknown`, where the position's wait resolved. For an outbox both failures mean the same, to send it again under its idempotency key. Its server takes a new receipt even if the key was applied, and that transaction need change nothing.

"Done" also waits for a heartbeat from after the call. Without it, a node that had seen the commit before the primary died would confirm a write that the successor lacks. A failure waits 2 s more, since a former primary may answer heartbeats for that long while the write is on the new one.

## In the log, unseen by 0.3.0

A new kind of op would have raised the stored format and the peer protocol, and ended upgrades one node at a time. But a batch's entries are found from the *end* of its body, so that overlapping batches join. The list of receipts goes at the front, and nodes of 0.3.0 store and relay it unread. An old reader's batches have no list, which tells new nodes exactly where their knowledge has a gap. No format rises, and a restart, a takeover and a new node get their receipts from the log that they replay anyway.

A commit with only a receipt makes no entry. Readers must agree on which commits do, or an old reader that takes over finds a fork and resets everyone. Its receipt rides with the next entry, at the latest the heartbeat that the wait brings forward. That also keeps these commits out of the fence.

For a transaction that is sent early, the decoder at first kept a receipt even if a savepoint was rolled back. [That was a wrong answer](bugs/receipt-outlives-savepoint.md).

## Asking

The node answers at once and keeps nothing, so there is no state to bound, move or resume. The client asks up to three times: at once, when it is fresh as of the call, and 2 s later. A flag in the pong tells it that the node can answer, since an unknown request closes the connection for good. The receipt travels as text, so its form can grow.

The IDs are in 32 or so maps that are dropped whole. A sorted list would take half the memory, but each absent ID would cost a scan of a million, and any client can ask.

## Cost

PostgreSQL 18, one node and the TypeScript client on three cores of a busy machine. Each of three runs had 300 single-row writes of each kind, in turns.

| | position | receipt |
|---|--:|--:|
| the wait, median | 8.4 to 8.6 ms | 8.7 to 8.8 ms |
| the write with its extra statement, median | 1.6 to 1.7 ms | 1.8 ms |
| more log on the primary | | 105 bytes |

A node takes 182 ns and 46 bytes for each (`BenchmarkAdd` in `ledger`). At 20,000 a second that is 0.4% of a core and 60 MB. Without receipts a batch is 2 bytes longer. The client grew by 0.6 kB with gzip.

## Tests

`clients/js/test/receipts.test.ts` runs writes through random crashes, former primaries that live on, old nodes and late answers. Of six planted bugs it found four. The other two need an answer in flight at the last request, and got cases of their own. `ledger` is checked against the true record of a random log. `e2e/host` has receipts on PostgreSQL, and amid a rolling upgrade.

## Rare cases, as of 0.4.0

- A node takes at most 65,536 with one commit, and says unknown for what may be among the rest. So it does for a receipt that is older than a commit from logical replication, or that may lie inside a savepoint which a large transaction rolled back.
- Past about 1,000 waits at once, the node's limit on requests lets about 150 end each second.
