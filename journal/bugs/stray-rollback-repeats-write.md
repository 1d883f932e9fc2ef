# A `ROLLBACK` with no `BEGIN` had its write sent again and again

**Found by** a model that read [the fix of inner transactions](field-inner-rollback-keeps-half.md).

**How it showed.** Under `applyOnce`, the statement failed for want of a savepoint. That error is not final, so the outbox tried for ever, and held up all later writes. It also hid a `RefusedWrite` that a `catch` was about to throw again. A stray `COMMIT` did the same.

**Fix.** Neither is sent, as a bare connection would only warn of them. But a `ROLLBACK` in a write that has had no `BEGIN` can only mean the write itself, so that is refused.

**Weighed.** To pass over that one too would commit what its author had taken back. To refuse all would fail the common `finally { ROLLBACK }` after a `COMMIT`.

A count of open transactions cannot tell a stray one by itself: after `BEGIN; …; COMMIT` has failed midway, the savepoint is still there. So a `ROLLBACK` is sent unless every earlier end was seen to succeed.

**Cost.** With callbacks in place of promises, no success is seen, so a stray statement after an inner transaction still fails the write.

**Test.** "a ROLLBACK or COMMIT with no BEGIN decides the write, and hides no error" in `once.test.ts`.
