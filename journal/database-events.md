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

## Costs that the guide gave

*From [the manual](../docs/guide/postgres.md), as it stood at commit fe19db2b.*

Measured on PostgreSQL 18 over loopback, on a 32-core virtual machine that was busy with other work. The pauses are from commit b2c9d352, the look from b50358e, and the rest from 5b3f869 or earlier.

| what | cost |
|---|---|
| first copy, six columns | 8 million rows in 5 to 6 s, into the store |
| a new table of 100 rows, from its commit to the first result of a new `fanlight watch --after` | 39 to 53 ms, or 122 to 149 ms beside 600 other tables. A first result now also waits for a heartbeat, which takes some milliseconds |
| 200 such tables in one transaction, until all are live | 0.31 to 0.37 s |
| the look at the catalogs that each batch of commits waits for without the physical log, with 200 and 5,000 tables (`-bench Round -benchtime 10x` in `source/fence`, under a load average of 60) | 2 ms and 9 ms |
| the longest pause after a migration, with 200 and 4,000 tables (`-bench Pause` in `source`, on four busy cores) | 0.1 s and 0.74 s, plus 8 round trips |
| the same after a temporary table, with the physical log | 2 ms and 4 ms |
| a migration of 500 statements that makes 100 tables | 1.08 times as long as without Fanlight, as the median of 11 runs each |

From 2,000 commits a second, the reader looks at the catalogs only every 100 ms, and after a commit that may have changed them. It cannot rule that out for one with savepoints, or one that writes no
published table. If those come less than 15 ms apart, it looks every 2 ms, which takes about a third of a core in place of a tenth.
