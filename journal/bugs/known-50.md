# Two nodes that are paused amid their logins keep everyone from reading

**Found by** a tester who read the manual against the contract.

**Cause.** A seat lasted until the server gave up on its login, which takes twice `authentication_timeout`.

**Fix.** A node that finds no seat while no stream is open ends those that are older than twice its own time for a login, by default 10 s. A node that wakes after that has run out of time, and closes its socket.

**Cost.** A node that was given a longer `connect_timeout` than its peers could still finish that login, as a ninth connection, until the reader's next eviction.

**Test.** `TestTwoSeatsThatHaveStalledDoNotKeepAllFromReading`.
