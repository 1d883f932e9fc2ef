# The transaction that endangers the slot was not named

**Found by** a probe for tests that fail by chance (a model), which put heartbeats before each test's statements. `TestTheTransactionThatEndangersTheSlotIsNamed` then waited in vain, and the warning said "No open transaction holds it" beside one that did.

**Cause.** The holder was taken to be a transaction as old as the slot's `catalog_xmin`. But once a transaction has written, that stays at the `xmin` of the snapshot with which it is decoded, which dates from PostgreSQL's last record of running transactions before it.
The two are equal only if nobody has taken an ID since that record. That was so in the test, unless the reader's own chores came first, and is never so beside a node's heartbeats.

**Fix.** The reader follows the oldest open transaction. It names that once the slot has been confirmed past it for 35 s, which outlasts two such records. Until then the warning claims nothing about transactions.
Naming the oldest at once would have advised ending an innocent one, in the seconds after the real holder has ended.

**Cost.** The name comes 35 s after the transaction became the oldest, or after a takeover.

**Test.** That test, which now has a heartbeat first.
