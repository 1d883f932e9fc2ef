# In Kotlin, the client after a closed one missed its last writes

**Found by** a tester of the outbox.

**How it showed.** An app wrote three times, closed its client and made the next at once. That one sent none of them, so they committed at the next start, after later writes.

**Cause.** A client reads its writes once. The closed one's reached the disk one by one, and the reading passed them. TypeScript reads the store before each change.

**Fix.** A client that is closed with unsaved writes notes that for the process, and the next one's reading and sign-out wait for it.

**Weighed.** Waiting for every closed client would hold the next one up behind a listener that blocks.

**Test.** `TestTheNextClientHasTheLastWritesOfAClosedOne`.
