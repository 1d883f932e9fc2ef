# Two nodes that are paused amid their logins keep everyone from reading

**Found by** a tester who read the manual against the contract.

**Cause.** A seat lasted until the server gave up on its login, which takes twice `authentication_timeout`.

**Fix.** A node that finds no seat while no stream is open ends those that are older than twice its own time for a login, by default 10 s. A node that wakes after that has run out of time, and closes its socket.

**That left a ninth connection** to a node with a longer `connect_timeout` than its peers, which could still finish that login. So a seat's name now ends in its own node's time for a login, and it is judged by that.
A cap on the timeout would have failed distant nodes. A seat of an earlier release is judged as before.

**Cost.** Two such nodes that are paused amid their logins keep the others from reading for twice their own timeout.

**Tests.** `TestTwoSeatsThatHaveStalledDoNotKeepAllFromReading`, `TestASeatIsEvictedByItsOwnNodesTimeForALogin`.
