# A crowd of impatient callers of `POST /query` was never answered

**Found by** a tester (a model), on real nodes.

**How it showed.** 1,190 callers wanted 20 s of work in all. Each gave up after 2 s and asked again. After 78 s at a full core, 73 had an answer.

**Cause.** All calls were begun, the oldest first, and each went on for 5 s after its caller had gone. So only abandoned ones reached a core.

**Fix.** While work queues for the cores, at most eight calls a core of one tenant's query are at work, and the others wait outside the engine. The newest and the oldest go in by turns. A call keeps its place for at most a second, so nobody can hold others out. A busy node also ends a call as soon as its input ends, unless that came with the request.

Refusing every start that has waited a second was rejected: it would change how a storm of WebSockets behaves, whose clients are patient.

**Cost.** Callers who each send another text are not held back.

**Test.** `TestACrowdOfImpatientCallersIsAnswered`, `TestACallerWaitsOnlyForItsOwnQueryOnABusyNodeAndNotForLong`.
