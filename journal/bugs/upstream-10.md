# A promoted standby's configuration was never read

**How it showed.** After a switchover that kept the slot, policies read the old server's settings.

**Cause.** Only a later time of loading counted as a reload, and a standby's is earlier.

**Fix.** The stamp has the server's start and timeline, and any difference is a reload. So is any change of the time within a session, whichever way the clock went.

**Cost.** None.

**Test.** `TestAnotherServersSettingsAreReadWhateverItsClockSays`.
