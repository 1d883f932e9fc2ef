# One user's compressed requests made others late

**How it showed.** 100 connections subscribed with 65,535 empty parameters, at 100 bytes each on the wire. Another user was 6.5 s behind. Found by a tester of the gateway (a model).

**Cause.** Each reader unpacked and parsed on its own goroutine, and Go gave the log and the deliveries no more time than any one of them.

**Fix.** Work on a query of 2 KiB or more takes one of the `places`, of which there is one for two cores, and one for each user. So does a small query, once its connection has used over a thousandth of a core. Visitors share two lines, one of them for such busy connections. The rates are paid after the place is left, with 32 bytes for each parameter.

**Cost.** One user's large queries are admitted one at a time.

**Test.** `TestCostlyQueriesAreJudgedAFewAtATime`.

**What failed.** A threshold on size alone misses a burst of 4,000 queries just below it.
