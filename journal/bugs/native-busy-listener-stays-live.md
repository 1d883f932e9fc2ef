# In Kotlin, results stayed live while a listener was busy

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** While `onEvent` worked for 8 s, other threads read `LIVE` results that lacked a commit.

**Cause.** Only the client's one dispatcher marked results, and the listener runs there.

**Fix.** One thread of the library's own marks the results of any client that is 50 ms late with that, also those of `together`. The client publishes again once it is free, which mends a mark that raced with a proof. A lock would have run the application's collectors under it.
A `StateFlow` that asks the clock, as Go's `Result` does, would not have woken a collector.

**Cost.** A daemon thread for each program, and four more timers a second for each live client.

**Test.** `TestResultsAreMarkedWhileAListenerIsBusy`.
