# How the audit knows the right answer

Topic: Testing and measuring

## The problem

The audit must say what a query returns for a user at a past position, for hundreds of thousands of steps, without
trusting windows or matching. PostgreSQL cannot answer as of a position at all. The stand-in can, but only for a short
while, and asking it during a run would load the primary that the run depends on.

## Options

1. **Ask the stand-in as of each position, and replay only for PostgreSQL.** Two audits to keep right, and the one for
   the real database would be the less used. Not built.
2. **Apply the log to a second store during the run, and check steps as they come.** It needs little memory, but the
   executor would compete with the nodes for the machine while delays are measured, and workers on other machines would
   have to stream their results. Not built.
3. **Keep the log, and replay it after the run.** Chosen. One way for both databases. During the run the audit only
   decodes and re-encodes entries, into byte slices that the garbage collector need not scan.

The replay shares the planner and the executor with the nodes, so a fault there would agree with itself. That is why
every final result is also put to the primary as that user, and why the tests run the audit on real PostgreSQL.

## The filter for skipped changes that were undone

Checking each step and the commit before it cannot see a change that was skipped and then reverted. The options were a
filter by table, which at 20,000 tx/s lets through nearly every commit, or one that understands queries, which would be
a second match index with its own faults. The audit instead notes the ranges that the executor asked the store for. A
deterministic executor cannot give another answer unless a row in one of those ranges changed. The filter is about 30
lines and knows nothing of SQL.

## Answers that SQL leaves open

The first plan was to strip the top `Limit` from the plan to find the rows that tie at the cut. That was a wrong guess:
the planner lifts joins above a limit, and a subquery's limit can be the topmost one, so the audit would have accepted
rows that the query excludes. It now rewrites the parse tree and plans again.

For ties deeper in a query, enumerating the allowed answers is exponential. The audit adds `random()` to each inner order
and runs the query again. If the answer moves, the primary's word is not held against the client. All of this runs only
after a plain comparison has failed.

## Recording rows, not hashes

A hash of each result would be smaller, but cannot tell a legal tie from a wrong row, and a fault report would say only
that two hashes differ. Each track keeps every distinct row once, and a step is a list of indexes.

## Making the replay use every core

At `slice` the first replay ran at about 8,000 commits a second on 8 cores. I expected the filter to be the cost. The
profile showed 2.4 cores busy of 32: each subscription was judged by one goroutine, and everyone waited for an aggregate
over the busiest region. A step and the time until the next are now judged on their own, in parallel. The check one
commit earlier is skipped where the filter shows more cheaply that nothing it read has changed. The same 200,000 commits
then took 3.7 s instead of 8.6 s on a busy machine, of which 3.3 s is applying them to the store on one core.

## The cheapest plan

*Written at commit 1015f4a9, which never landed. Its code was brought over later, and is in the tree.*

The executor ran each query's first plan, which for a large tenant may cost a hundred times its best. On four cores, the replay of `issue_board` at `large`
took 20 s for each 4,096 commits, so over four minutes for a run of 22 s. Now the plans get ever more rows until one ends, and a subscription keeps to that one.
A whole replay of 39,000 commits then took 34 s. Most of the rest is totals over large tenants, which the executor counts afresh at each step.

A wrong alternative could now agree with itself, as a wrong first plan always could. The primary's own answers still check both.

## The audit's limits

*From [the manual](../docs/internals/bench.md), as it stood at commit fe19db2b.*

Rows that tie under `ORDER BY` may come in any order, and `LIMIT` may cut them anywhere. The primary may also
round float sums differently. If breaking the ties inside a query at random changes its answer, as with a `json_agg`
without an order, only the executor judges it.

Limits:

- The process that runs `bench` holds a copy of the tables and the run's log, which came to 7.8 GB
  at `slice` for 65 s.
- The audit's slot outlives a restart of the database, and is dropped at the end. After `kill -9`, drop it by hand.
- Only the executor judges a query that reads `now()`, and final results if something else writes to the database.
- Ties inside a subquery must be broken as the executor breaks them, as every node does. On PostgreSQL the audit lacks the nodes' secret for
  [hidden keys](../docs/reference/sql.md#order), so it accepts any answer to a query whose own changes with that secret.
- If the primary fails a question for a reason of its own, such as a snapshot that is too old, only the executor judges that result, and the log says so.
- If the login in `--db` has settings of its own, such as `search_path`, they hide the server's, and the executor assumes PostgreSQL's defaults.
- A run must stay on one history.

## Rare cases, as of 0.4.0

- Rows that tie under `ORDER BY` may come in any order. Only the executor judges a query that reads `now()`, or whose answer depends on ties inside it, and one that depends on the secret for hidden keys passes with any answer. A run must stay on one history.
