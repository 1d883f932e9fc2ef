# A resume that was due a reset lost its subscriptions inside a doubt

**How it showed.** A client that resumed on a new history during a migration had its subscriptions ended with 55006, and had to send them again.

**Cause.** Inside a doubt there is no result to replace its rows with.

**Fix.** Such a resume gives the doubt up to a second to end.

**Cost.** That second.

**Test.** `engine`'s `TestAResumeOnANewHistoryWaitsForADoubtToEnd`.
