# Nodes keep the primary from a smart shutdown

**Found by** a tester of the operator's tools. The server still ran after 45 s, and let nobody log in.

**Cause.** It waits for all sessions to end, and says so only to a new login. The reader passed over that refusal, and its sessions never idle.

**Fix.** [Such a refusal ends the stream](operator-moved-address-refuses-login.md). A node whose next stream is refused with `57P03` closes its sessions. The standby then takes the lease, and does the same.

**Cost.** Results are stale for the rest of the shutdown.

**Test.** `TestNodesDoNotHoldUpASmartShutdown`.
