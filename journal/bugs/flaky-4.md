# flaky-4: a test of refreshes raced the refresh

**How it showed.** `TestARefreshOfAnUnreadClaimLeavesAParkedSubscriptionWaiting` waited for a minute, in 19 of 27 runs on busy cores.

**Cause.** The test was wrong. Its `sync` returned at once, and if the copy ended before the refresh began, the second stale item was rightly never sent.

**Fix.** It waits for that item before the next commit. A second model found it as strict as before.

**Cost.** Nothing.

**Test.** The test itself.
