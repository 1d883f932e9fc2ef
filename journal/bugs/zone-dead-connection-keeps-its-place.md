# A dead connection kept its place for 15 s

**Found by** a tester of partitions and failovers. After the primary went silent, two nodes delivered only 15 s after `fanlight follow`, and SIGTERM took as long.

**Cause.** When a call times out, the driver spends up to 15 s on a request to cancel it, and on reading what is left, before it closes the socket. A node's place is free only after that, and a standby has one.

**Fix.** `lender.HangUp` gives the driver 250 ms, and then closes the socket itself. Every session of the pool ends through it, and so do visits and seats. The request to cancel goes on, and the place still waits up to 2.5 s for the server to let go.

**Test.** `TestACallThatTimesOutDoesNotKeepItsSocketForTheDriversFarewell`.
