# Go clients marked results stale late on a starved machine

**Found by** a model that ran the recorder of the promises.

**How it showed.** Under [the load of slow-recovery](bug-slow-recovery.md), the recorder saw stale marks of the Go client up to 0.5 s past their 2 s. It showed before and after that fix.

**Likely cause,** from reading. A client marks its results on its one goroutine, when a read deadline passes or a record arrives. Without a core it does neither, so the event waits for the scheduler.

**Open.** No fix was tried. The client checks its clock before it applies each record, so a step that it reads late follows the mark (`TestAStepBehindASlowOneInItsBatchIsStale`).
`Result` reads the clock too, so only the event is late. No test shows the delay, since a test cannot starve a process by a set amount.
