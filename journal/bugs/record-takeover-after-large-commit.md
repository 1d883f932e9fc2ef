# A takeover after a large transaction takes 8 s

**Found by** a tester who recorded clients under faults.

**Cause.** The standby's patience for long work ran down by 100 ms a heartbeat, so it outlasted the work by 10 s.

**Fix.** A fresh proof cuts it to 1.8 s, unless the reader still reports costly work. Clearing it, as the first trial did, would depose a reader that stalls on the rows just after.

**Cost.** A longer stall at that moment now costs a takeover.

**Tests.** `TestAWaitForLogThatIsOverDelaysNoTakeover`, `TestAStallJustAfterALargeTransactionKeepsTheLease`.
