# The test of a full server could not log in itself

**How it showed.** In a full run, `TestAReaderKeepsItsSessionsOnAFullServer` failed as it logged in as a superuser to compare the rows: `sorry, too many clients already`. It had passed in the run before.

**Cause,** by reading. The application fills the server, which leaves the three reserved places. But a login holds a place until it is refused, and a session until its process has ended.
The application's next try, one of the reader's, and the two sessions that the test has just closed are more than three.

**Fix.** The test was wrong. Its server now reserves 30 of 47 places, so the reader and the application share 17 as before.
