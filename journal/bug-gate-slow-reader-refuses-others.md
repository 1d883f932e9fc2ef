# One slow reader kept others from their results

**How it showed.** One user read 14 MiB slowly on 70 connections, and another's result of 140 KiB never started. Found by a tester of the gateway (a model).

**Cause.** The budgets for output, requests and streams had no payer. Whoever asked next was refused.

**Fix.** A budget is reached only through an `Account`, which has a payer and follows a refresh. A payer must leave free a third of what it holds, as queues do that share a switch's buffer. So there is always room for somebody who asks for much less. A visitor also leaves a seventh of what other visitors hold, and live work a quarter as much as new work.

**Cost.** A lock for each change of a backlog. A visitor with many connections of ever smaller results can still use up the visitors' seven eighths, and keep other visitors from results over 128 KiB.

**Test.** `TestSlowReadersLeaveRoomForAnothersResult`, `TestLargeQueriesLeaveRoomForAnothers`.

**What failed.** On paper, fixed shares failed for 70 users who each hold a modest one.
