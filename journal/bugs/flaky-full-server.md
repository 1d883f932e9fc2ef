# The test of a full server could not log in itself

**How it showed.** In a full run, `TestAReaderKeepsItsSessionsOnAFullServer` failed as it logged in as a superuser to compare the rows: `sorry, too many clients already`. It had passed in the run before.

**Cause,** by reading. The application fills the server, which leaves the three reserved places. But a login holds a place until it is refused, and a session until its process has ended.
The application's next try, one of the reader's, and the two sessions that the test has just closed are more than three.

**Fix.** The test was wrong. Its server now reserves 30 of 47 places, so the reader and the application share 17 as before.
With two runs on each pair of cores, the old test failed 15 times in 61, and the new one never in this way in 49.

**Open.** One of those 110 runs failed in another way, and that is the product's fault. A heartbeat found no session of the reader's, and its login was refused.
Either the spare session had been closed, or something held it for 5 s. The cause was not found. No row was wrong.
