# A starved node crashed as it started a subscription that had waited

**Found by** a model that ran `slice` on overloaded cores, to measure the collector.

**How it showed.** A node that was seconds behind ended with a nil pointer in `Pin.At`.

**Cause.** A runner sees to waiting subscriptions every 40 ms between its commands. It looked at the clock before its first command too, when it had neither caught up nor pinned the tables.
So it took a thread that lost its core for 40 ms between two adjacent lines.

**Fix.** It looks after each command.

**Cost.** None.

**Test.** `engine`'s `TestARunnerThatStartsLateCatchesUpBeforeItServesThoseWhoWait`.
