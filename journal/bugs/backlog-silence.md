# Nodes fell silent as a backlog ended

**How it showed.** A model ran two nodes of one core at [five times their load](../earlier-measurements.md#overload). As the backlog ended, each answered neither pings nor `/metrics` for some seconds, and most clients reconnected.
In a second run, a quarter of one node's clients left at that point. Both runs had [the holding of late clients](late-move.md) in its first form.

**Cause.** A runner gave up its turn before it yielded. If many wake together while none waits for a turn, each finds the turn free, so they queue in Go's scheduler.
A ping then waits for a slice of 2 ms from each. In the second run's worst second, `GODEBUG=schedtrace=1000` showed 246 goroutines scheduled, against the usual thousands, and 787 waiting.
Profiles showed only ordinary replay.

A migration that touches all users shows the same: their runners wake together.

**Fix.** A runner keeps its turn while it yields, so the others come to wait for turns. That time does not count as its user's work.
An earlier form of this was left out, because in one run on a busy host the nodes' tables fell 30 s behind. The runs below show no such effect. The first overload was not run again.

**Measured** on one node of one core with 400 users, on PostgreSQL 18 and a busy host, in two alternating runs of each build. Each run has two migrations that cost every user about 10 ms, and then a burst of about five times what the core can deliver.

| | before | after |
|---|---|---|
| longest wait for `/metrics` at a migration | 3.1 to 3.7 s | 0.02 to 0.03 s |
| greatest age of the tables then | 2.4 to 4.5 s | 0.11 to 0.13 s |
| until all users have the migration | 3.8 to 4.5 s | 3.8 to 5.1 s |
| greatest age of the tables in the burst | 0.34, 0.72 s | 0.22, 0.30 s |
| until all users have the burst | 33, 40 s | 37, 38 s |

**Cost.** None that these runs can tell from noise.

**Test.** `engine`'s `TestACrowdOfRunnersWaitsForTurnsAndNotForTheCore`.
