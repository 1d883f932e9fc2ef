# Go clients marked results stale late on a starved machine

**Found by** a model that ran the recorder of the promises.

**How it showed.** Under [the load of slow-recovery](bug-slow-recovery.md), the recorder saw stale marks of the Go client up to 0.5 s past their 2 s. It showed before and after that fix.

**Cause.** A client marks its results on its one goroutine, when a read deadline passes or a record arrives. Without a core it does neither, so the event waits for the scheduler.

**No fix is possible, and no result is shown unmarked.** A process that does not run can announce nothing, and shows nothing either. The client checks its clock before it applies each record,
so a step that it reads late follows the mark. `Result` reads the clock too.

**Tests.** `e2e`'s `TestAClientThatWasStoppedMarksItsResultBeforeItShowsAnother` stops a client for over 2 s while a step reaches its socket. See also `client`'s `TestAStepBehindASlowOneInItsBatchIsStale`.
