# A former primary stays live for 11 s after a listed standby is promoted

**Found by** a tester who tried the cost that [the rule for two servers](two-servers.md) had accepted.

**Cause.** The reader asked the other hosts every 10 s, and then waited 2 s for a silent one even if it had its answer.

**Fix.** It keeps a session at each, and asks every 100 ms. A host that is down is tried every 250 ms. A look ends as soon as it has found a second writer.
Holding each heartbeat until all hosts have answered was considered, and would let a silent standby make results stale.

**Cost.** One connection to each other host, with ten statements a second.

**Tests.** `TestTheReaderStopsWhenAnotherHostTakesWrites` now bounds the time. `TestTheReaderOfADrillNoticesThatThePrimaryIsBack` called a method that is gone, and now watches a real stream.
