# Eight connections under a login with no limit

## Problem

With the owner's login, the independent checker counted 10 connections. A reader that had been paused woke with every goroutine retrying, and its pool
opened four beside its successor's four and a standby's two. Nothing but the nodes can refuse that login.

## Options

| option | outcome |
|---|---|
| Always make a role with a limit. | An owner may not give it `pg_read_all_data`, or may not make roles at all. |
| Count after each login, and leave if there are too many. | The count is over 8 by then. |
| Let the pool grow only for some time after a good heartbeat. | A successor may come 150 ms after one, and they are 100 ms apart. |
| Make further logins wait for a place. | pgx's pool waits for the login that it began, even if another connection goes idle. So they are refused. |
| **One place for each node, and four for the term that evicted the others. Logins take turns and look at the term.** | It needs no clock. |

Five for the reader and two for the standby left room for one more node. So the standby now polls on its lookout, which leaves room for two.
That session's probes must not be used up, and the statements that borrow it look up no role by name.

A closed socket is not yet a closed session: a backend that is busy stays in `pg_stat_activity`. PostgreSQL closes its end only as the process exits,
so a place is freed by that.

## Measured

The checker's seed 22 had 10 connections in each of three runs before, and 7 in both runs after.

## Not solved

A node must log in to learn anything. Three that wake or are cut off in the same instant, while the reader uses all five, make nine.
