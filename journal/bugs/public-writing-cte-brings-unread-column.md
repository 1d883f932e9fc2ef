# A write after `WITH` brings an unread column

**Found by** a tester who tried faults that users of other systems have reported. `WITH … INSERT INTO session (id, token)` in a definer's function put the tokens on a node's disk.

**Cause and fix.** They are those of [a write inside `WITH`](spec-write-in-with-brings-token.md).

**Test.** `TestAFunctionThatWritesNeedsNoColumn`.
