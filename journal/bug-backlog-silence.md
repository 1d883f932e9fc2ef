# Nodes fell silent as a backlog ended

**How it showed.** A model ran two nodes of one core at [five times their load](../docs/performance.md#overload). As the backlog ended, each answered neither pings nor `/metrics` for some seconds, and most clients reconnected.
In a second run, a quarter of one node's clients left at that point. Both runs had [the holding of late clients](bug-late-move.md), which has since been undone.

**Likely cause.** A runner gives up its turn before it yields. If many wake together while none waits for a turn, each finds the turn free, so they queue in Go's scheduler.
A ping then waits for a slice of 2 ms from each. In the second run's worst second, `GODEBUG=schedtrace=1000` showed 246 goroutines scheduled, against the usual thousands, and 787 waiting.
Profiles showed only ordinary replay.

**Tried.** A runner kept its turn while it yielded, if no other waited. That passed the test below. But in one run on a busy host the nodes' tables fell 30 s behind, where they had kept within 4 s,
and 9,681 results were reset. We do not know whether the change or the host caused that, so it was left out.

**Test.** `engine`'s `TestACrowdOfRunnersWaitsForTurnsAndNotForTheCore` shows that queue, and is expected to fail.
