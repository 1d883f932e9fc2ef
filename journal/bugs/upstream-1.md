# A replication origin switched off the guard against migrations

**How it showed.** A large transaction with an origin that was open during a migration gave rows in their old form.

**Cause.** Only the last message of a write has a position. With an origin that is not the block's start, and position zero meant "sent whole".

**Fix.** The position is taken from the origin's message, and an unknown start counts as older than any migration.

**Cost.** None.

**Test.** `TestAnEarlyTransactionWithAnOriginKnowsItsStart`.
