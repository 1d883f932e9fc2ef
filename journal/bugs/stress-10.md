# Overload that outlasted the history reset clients that never left

**How it showed.** 3,000 users at about twenty times what two nodes could deliver, with a history of 10 s, got 7,756 resets `expired` in 50 s. It was seen once.

**Cause.** The log in memory dropped commits by the primary's time, whoever still lacked them.

**Fix.** That of [cluster-6](cluster-6.md): the log keeps all after the least position of a shard or runner with clients, within a quarter of `--max-windows-mib`.

**Cost.** Up to that much more memory. Past it a connected client is still reset, and the node logs that. No fix is possible there: overload can last for ever, so the node must hold unbounded memory, hold up the primary's log, or drop steps.
The load that showed this was not run again.

**Tests.** `TestAConnectedClientKeepsEveryStepBeyondTheHistory`, `TestTheLogKeepsWhatIsWantedWithinItsSpareBytes`.

**Open.** The reset past that bound. `match`'s `TestTheLogKeepsWhatIsWantedBeyondItsSpareBytes` is expected to fail.
