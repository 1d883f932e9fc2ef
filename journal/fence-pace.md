# Fewer and cheaper ticks

Topic: Following PostgreSQL

## Problem

Under load the fence ticked back to back. That cost the primary 0.4 to 0.65 core, and each commit waited for the rest of one tick and the whole of the next.

On an idle PostgreSQL 18 with 400 connections allowed, a tick's statements took 0.14 to 0.2 ms for the list of locks, 0.24 to 0.38 for the probes and 0.02 for
the roles. Built-in types, casts and aggregates are about 0.1 ms of the probes, and the imported collations 0.04. Under load a tick takes about twice as long.

## Three changes

1. **A tick answers for every commit that was in the log before it,** also one that arrives during it or later. It assumes only what held for commits that had
   arrived: the commit had ended when the tick read the transactions, and the log was past it. A tick that needed a look answers for no others, because
   a blind span ends with the commits that its look knew. Nor does one that is 100 ms old, or a backlog would let the session time out.
2. **After a burst of four there is one tick in 2 ms.** A quiet stream never waits for that. Resting for a multiple of a tick's own time would punish a distant primary.
3. **A snapshot stands in for the list of locks** if the log is past all held commits, and their records are too short to hold an invalidation. This is
   cc7ecc0e's `ending.go`. It assumes that every change to a catalog that the fence reads puts one in its commit record, which a test checks for 25 kinds. Three
   things have come since that need to know who has *wholly* ended: the writers of new graves, the strangers, and the floor of buried rows. The locks are
   listed while either of the first two waits. The floor is taken only from such ticks, of which there is one at least every 100 ms. An older floor is the safe side.

## Measured

One node, PostgreSQL 18 with `fsync` on, and 12 writers of single rows at 4,800 to 6,400 tx/s shared 13 cores of a busy machine. Another session wrote a row,
and timed it from the commit's return to a subscriber. The builds took turns, for three runs of 6 s each.

| | the fence's session, cores | p50, ms |
|---|---|---|
| before | 0.54, 0.56, 0.60 | 2.7, 2.6, 2.6 |
| 1 | 0.48, 0.50, 0.55 | 2.2, 2.0, 2.3 |
| 1 and 2 | 0.49, 0.40, 0.44 | 2.7, 2.4, 2.6 |
| **all three** | 0.36, 0.34, 0.38 | 2.3, 2.3, 2.4 |
| all three, with a tick in 3 ms | 0.27, 0.29, 0.30 | 2.8, 3.1, 3.0 |

The p99 was 19 to 20 ms in every run, before too, and its cause was not looked for. We chose 2 ms, which is better than before on both counts.

**The target of 0.15 core is missed.** A tick still costs 0.7 to 0.85 ms under load, so that would take one in 5 to 6 ms, and by arithmetic add 1.5 to 2 ms to the median.

## Review

A second author took access away and gave it back around a secret row, in four ways and at random pauses of up to 4 ms, beside 1,600 to 3,700 tx/s on two nodes.
No secret was sent in 1,479 rounds: on PostgreSQL 18 with `synchronous_commit` off, on, and at `remote_apply` with a standby, and on 15 in the first and last of those.
With a planted bug, by which the last tick answers for every late commit, one such run leaked 304 times.

## Not built

| | why not |
|---|---|
| Read built-in casts and aggregates by page, or hash only their edited rows. | Each saved about 0.02 ms, in one run. |
| A cache probe for built-in types, casts and aggregates. | We found no cached list of those catalogs, and a probe for each row would cost more than the scan. |
| Scan the built-ins only now and then. | Unsound: commits would pass under an edited cast. |
| Skip the probes while every transaction that has ended is a short commit in the stream. | This is the way to 0.15 core, since a tick would be one snapshot. But it must wait for the stream to reach that snapshot, and any rollback, savepoint or write to another table or database spoils the count. It was [built later](census.md). |
