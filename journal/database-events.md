# Measuring the database's everyday events

**Problem.** `bench` could fail only its own nodes. The figures for a reload or a switchover came from scripts outside it, which audited nothing across a promotion.

| Option | Outcome |
|---|---|
| Take commands to run, such as `pg_ctl promote` | The user would have to build the standby, and know that the audit's slot must be copied too. |
| **Have `bench` run the servers** | Chosen. It shares that code with the tests, in `lab/pgserver`. |

The audit follows the log through a slot of its own, so that slot is marked for failover too. The run waits for the standby's copies of both before users sign in.
