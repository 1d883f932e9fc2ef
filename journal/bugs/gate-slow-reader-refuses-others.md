# One slow reader kept others from their results

**How it showed.** One user read 14 MiB slowly on 70 connections, and another's result of 140 KiB never started. Found by a tester of the gateway (a model).

**Cause.** The budgets for output, requests and streams had no payer. Whoever asked next was refused.

**Fix.** A budget is reached only through an `Account`, which has a payer and follows a refresh. A payer must leave free a third of what it holds, as queues do that share a switch's buffer. So there is always room for somebody who asks for much less. A visitor also leaves a seventh of what other visitors hold, and live work a quarter as much as new work.

A visitor with many connections of ever smaller results could still use up the visitors' seven eighths. So the slow visitor who holds most now gives way to a result of less than half that.

**Cost.** A lock for each change of a backlog. An honest visitor on a slow link can lose its socket while the node's output is full, and must resume. Thousands of connections that each hold
less than twice a result still keep it out. Nothing tells those from as many visitors.

**Test.** `TestSlowReadersLeaveRoomForAnothersResult`, `TestLargeQueriesLeaveRoomForAnothers`, `TestTheSlowVisitorWhoHoldsMostGivesWayToOneWhoAsksForLess`.

**What failed.** On paper, fixed shares failed for 70 users who each hold a modest one.
