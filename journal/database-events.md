# Measuring the database's everyday events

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
