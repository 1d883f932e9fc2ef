# A new reader searches the log that it missed

Topic: Following PostgreSQL

## Problem

A fence's first look compares the stamp at its head with the present. The catalogs do not say when in between something changed, so each doubt lasted from the head to the look. That caused three kinds of needless reset.

- **A second reset** ([known-14](bugs/promises-2.md), the recorder's D2b). The last reader had reset a client and served it on. The client then resumed inside the new reader's longer span.
- **A reset for an old dead row,** though nothing had changed since the head.
- **A reset for roles that nobody had watched** ([known-13](bugs/upstream-6.md)), under a login that may not read `pg_authid`.

The third failed `TestATakeoverResetsNobodyThoughRolesHaveNoVersions` once in CI. We guessed that the new reader had not been the standby. **That was wrong, or at least not needed.** With each first look logged, the test failed once in 61 runs, six at a time on two cores.
The new reader had been the standby, but for under a second, and its session's first tick had ended at its head and not before. With a pause of 0.25 s in that tick, 5 of 10 runs failed, each with the head before the tick. So any standby that has only just been named has this hole.

## Options

| option | verdict |
|---|---|
| Keep a standby until the next has watched, or let the second watch too. | It narrows the hole and takes a connection. An outage stays as it is. |
| Let heartbeats say how far their sender had cleared. | The next reader would have to hold its whole backlog, and an outage has none. |
| **Search the physical log from the head to the look.** | Chosen. It also covers outages, and needs nothing from the last reader. |

## Design

`fence/retrace.go` runs only if the first look has a doubt that reaches readers, or a blind span. It finds two positions.

- **The last commit that may have changed a role.** Each write to `pg_authid` puts an invalidation for database zero into its commit record, which is what the probes go by too. So does each to `pg_auth_members`. The blind span ends there. If that is before the head, it is dropped, and so is the look's doubt of roles, apart from what their descriptions show.
- **The last commit that may have changed a catalog,** as [the witness](the-witness.md) tells those. The look's doubt ends there. It is dropped if that is before the head and the two descriptions are equal.

A commit after the last change ran under the same catalog as the first commit after the look, which was never in doubt. The gate clears both by the same proofs. If the search fails, each doubt ends at the look as before.

## What would have leaked

| case | what is done |
|---|---|
| A direct edit of `pg_policy` has no invalidation, and may be logged before the head and commit after it. | The search starts at the slot's restart point, so it sees each transaction whole. If that is over 32 MiB before the head, only the roles are searched, from the head. |
| A look spares a table whose rows no longer have a renamed label. A row may have had it long after the rename. **The first design missed this.** | A look that has searched rows, for labels or for empty partitions, keeps its whole span. |
| The doubt at the head may come from such a look. | It lasts at least to the stamp's `Changed`, which is where the last reader would have ended it. |
| The server's files and settings change with no commit. | A look that finds a reload, another server or other files does not end its doubt sooner. It may still drop it, since that takes equal descriptions, and a reload has a doubt of its own. |

`TestANewReadersDoubtEndsAtTheLastChange` has the first two. Planting each of those bugs fails its case, and with no search 8 of its first 9 cases failed.
With the last change left out of the search, all three seeds of `TestTheCatalogIsRightOrDoubtedAtEveryCommit` fail.

## What it costs

Such a takeover has two more logins, one of them for the seat, and waits for a flush. So there is no search if the database is over 25 ms away. Other takeovers are as they were.

## Measured

With the pause in the first tick, the takeover's test passed 10 times of 10.

The recorder ran seed 735413452 with `-nodes 3 -migrate 1s -clients 8 -light 16 -herd 0 -rate 50`, and eight cuts of the reader from its peers. D2b was 80 before and 12 after, in one run each on four cores.
All 12 followed one takeover, in which a change to another table lay at or after the clients' positions. One doubt has one end, and the log does not say cheaply which change concerns which name. A first pair of runs, with twice the load on two cores each, was starved and showed nothing.

Seed 60324576 ran with `-owner`, amid kills of all nodes and restarts of the database: 13 faults, and no wrong row or leak. It had D2a 117, D2-roles-again 50, D2c 47, D7 30, D7x 24, P8 10 and D2b 9, and no D2d.
A second run logged each search, and none failed. Its resets for roles followed outages in which some role's membership had changed, since the search does not tell one role or shared catalog from another. P8 and most of D7 were a copy after a `VACUUM FULL` in an outage, which was not traced.

## Not built

- **A later start.** The search also knows the first change, but [earlier commits](bugs/record-reset-reaches-back.md) would have to pass under the old catalog while copies wait.

The same search now also gives [the trail](the-trail.md), which spares a single change to roles.
