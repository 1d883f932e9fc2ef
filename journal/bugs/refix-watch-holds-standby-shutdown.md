# The reader keeps a listed standby from a smart shutdown

**Found by** a tester of the day's fixes. The standby still ran after 20 s.

**Cause.** [The reader's session there](known-22.md) never ended, and a server tells only new logins that it is stopping.

**Fix.** The reader also logs in there every 2 s, and leaves on that answer.

**Cost.** That login, and up to 2 s of the shutdown.

**Test.** `TestTheReaderLetsAListedStandbyShutDown`.
