# The tools stopped at a standby that the URL listed first

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a failover, with the first host of `postgres://owner@A,B/app` back as a standby, `fanlight setup`, `setup --undo` and `check` failed. The last two said `cannot set transaction read-write mode during recovery`.

**Cause.** Only nodes passed over standbys.

**Fix.** That is now part of reading a URL, so every command does it. A standby alone gets an error that says to use the primary.

**Cost.** None.

**Test.** `TestTheToolsPassOverAStandby`.
