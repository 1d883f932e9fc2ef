# The test of a full server could not log in itself

**How it showed.** In a full run, `TestAReaderKeepsItsSessionsOnAFullServer` failed as it logged in as a superuser to compare the rows: `sorry, too many clients already`. It had passed in the run before.

**Cause,** by reading. The application fills the server, which leaves the three reserved places. But a login holds a place until it is refused, and a session until its process has ended.
The application's next try, one of the reader's, and the two sessions that the test has just closed are more than three.

**Fix.** The test was wrong. Its server now reserves 30 of 47 places, so the reader and the application share 17 as before.
With two runs on each pair of cores, the old test failed 15 times in 61, and the new one never in this way in 49.

**The product's fault.** One of those 110 runs failed in another way. A heartbeat found no session of the reader's, and its login was refused. No row was wrong.
The run was not repeated. Reading found two ways to lose the last spare session, and both are closed.

- After a reload, the fence tried a login, asked it whether the server had one more place, closed it, and then closed the pool's sessions. The application could take both places before the pool logged in again. Two places are free whenever the test has just closed two sessions of its own. No such question can be safe, so the pool now gets its new session first, and the old ones are closed when they are next asked for. That also saves a login.
- The fence scanned for dead rows on a new session, and then closed it for its settings. It now resets them.

**Test.** `TestSessionsAreGivenUpOnlyForANewOne` grants the pool a fixed number of logins. It replaces a test of the question about room.

It failed once more after that: see [design-survey-starves-heartbeats](design-survey-starves-heartbeats.md).
