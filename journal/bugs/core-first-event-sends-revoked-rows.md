# A stream's first event brought a row that had been revoked

**Found by** a tester of the core (a model).

**How it showed.** A stream of two queries waited for the second's table. Meanwhile a migration took Ann's share and left the first stale. Her first event then had its row, under a position from after the revocation.

**Cause.** The first event waits for every result, and then sent what the relay held, also of one that had turned stale.

**Fix.** It waits until none is stale, as `POST /query` does.

**Cost.** The first event can wait for one more copy. An existing test had spelt out the wrong event, and was corrected.

**Test.** `TestAStaleResultStaysSoAcrossAResumeOfItsStream`.
