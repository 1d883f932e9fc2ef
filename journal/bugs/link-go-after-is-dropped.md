# A query was answered before its `after`, once results had been stale

**Found by** a tester (a model) of the clients.

**How it showed.** `watch --after` waited for a later position. Its node was paused for 2.2 s, and it was then answered at an earlier one.

**Cause.** All three clients dropped `after` at each return to live, [in case a failover had lost it](clients-after-of-lost-write-never-loads.md).

**Fix.** Only a new history drops a position, which means nothing there. After any other outage, a query ends with `08007` once the client is fresh and still short of its position, as a wait does. A receipt promises no position, so its query is answered.

**Weighed.** A client cannot tell a lost position from a later one. Waiting on could take hours on an idle database, and answering breaks the promise.

**Cost.** After a failover that keeps the history, a query with a lost write's bare position gets an error, where it got rows.

**Test.** `TestAQueryIsNotAnsweredBeforeItsPositionAfterAnOutage` in `clients/conformance`, and `TestNothingWaitsForAPositionThatAnOutageLost`.
