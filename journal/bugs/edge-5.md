# On a slow link a large result never arrived

**How it showed.** A client that read steadily at 30 to 300 kB/s was cut after 10 to 70 s, and started again for ever.

**Cause.** Linux wakes a writer only when a third of the send buffer is free, and 10 s without a wake-up counted as a stall. The client's one ping waited behind the step, so it also counted as silent, and a closing connection had 10 s for the rest.

**Fix.** A full socket is tried ten times within the limit. The limits on silence and on closing move on while the other end acknowledges output. A replay still gives up after 30 s without room, since it pins the tables, but the client then gets all that was sent and resumes from there.

**Cost.** One `ioctl` for each request. Not measured.

**Test.** `gateway`'s `TestASlowButSteadyReaderGetsItsLastStep`.
