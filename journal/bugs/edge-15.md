# edge-15: `waitFor` resolved while a result lacked the write

**How it showed.** During a table's copy, `waitFor` resolved in 9 ms with the old row, marked stale. Go's `WaitFor` had the same rule.

**Cause.** They looked only at the connection's position, and not at results that a stale item had left behind.

**Fix.** They wait for those too, until each is reset, ends or is closed.

**Cost.** A wait lasts as long as the copy of any table that the connection watches.

**Test.** `client`'s `TestWaitForIncludesAResultThatWasLeftBehind`, and `clients/js/test/freshness.test.ts`.
