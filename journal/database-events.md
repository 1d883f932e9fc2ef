# Measuring the database's everyday events

Topic: Following PostgreSQL

**Problem.** `bench` could fail only its own nodes. The figures for a reload or a switchover came from scripts outside it, which audited nothing across a promotion.

| Option | Outcome |
|---|---|
| Take commands to run, such as `pg_ctl promote` | The user would have to build the standby, and know that the audit's slot must be copied too. |
| **Have `bench` run the servers** | Chosen. It shares that code with the tests, in `lab/pgserver`. |

The audit follows the log through a slot of its own, so that slot is marked for failover too. The run waits for the standby's copies of both before users sign in.

## Results

Tallyhouse `small` with three nodes and a standby, on PostgreSQL 18 and 16 cores. Two runs audited 687,000 results. None was wrong, and nobody was reset or marked stale.

| Event | The database's part | Nodes current after that | Longest delay |
|---|---|---|---|
| a new column | | 0.10 s | 115 ms |
| a reload, in each run | | 0.12, 0.12 s | 90, 70 ms |
| a restart | 0.2 s | 0.33 s | 524 ms |
| a switchover | 0.2 s | 0.22 s | 426 ms |
| a failover after a crash | 0.2 s | 0.54 s | 655 ms |

**Seen, and left.** A restarted primary's standby takes seconds to connect again. So the slot went without its mark for 8 s, in which a failover would have copied the tables. Keeping the mark would have made results stale instead.

## At half load

*These runs were of commit 1015f4a9, which never landed.*

Tallyhouse with 8,000 users in 80 regions and 700 transactions a second, on two nodes of one core each, which were about half busy. Each event had one run of 7 s on six or seven cores,
with PostgreSQL 18. About 2 million results were audited, and none was wrong.

| Event | Target | p99 | Longest | Nodes current after | Resets | Stale marks |
|---|---|---|---|---|---|---|
| ten harmless migrations in 5 s | p99 100 ms | **119 ms** | 166 ms | 0.05 to 0.26 s | 0 | 0 |
| an unread column is dropped | p99 100 ms | **4.1 s** | 5.2 s | 0.25 s | 0 | 5,997 |
| a policy that nearly all read | live in 2 s | 2.4 s | **3.8 s** | 0.21 s | 18,226 | 5,793 |
| a reload | a pause of 100 ms | 524 ms | **700 ms** | 0.36 s | 0 | 0 |
| a restart | no reset | 682 ms | 948 ms | 0.85 s | 0 | 1,561 |
| a switchover | live in 2 s | 929 ms | 1.1 s | 1.43 s | 0 | 1,750 |
| a failover after a crash | live in 2 s | 324 ms | 516 ms | 0.41 s | 0 | 0 |

The dropped column has since been [mended](rebuilding.md#a-dropped-column), but not measured again in this setting. The policy costs what opening 9,000 windows does on half a core.
The reload's cause was not found. `bench` does not report whether a node turned unready.
