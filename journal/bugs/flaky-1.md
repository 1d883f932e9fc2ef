# flaky-1: an old first result was handed over as live

**How it showed.** Hold back a new client's first batch for 2.5 s, and commit meanwhile. `ready()` in TypeScript and `Result` in Go said `live`. The fault tests saw it as late stale marks on a starved machine. It is the same bug as edge-11.

**Cause.** The progress record that gives a position's age came after the step, and both libraries called a result live until they had read one.

**Fix.** The gateway sends a progress record before a new client's first reset. Both libraries take a result that was never proved fresh for stale. `watch` prints `stale` before such a result, where it came after.

**Cost.** One short record for each new client. Against a node of an older release, a new client's first result is stale until the record behind it is read.

**Test.** `client`'s `TestAFirstResultThatArrivesLateIsStale`, `watch`'s `TestTheMarkComesBeforeAFirstResultThatIsStale`, and `clients/js/test/freshness.test.ts`.
