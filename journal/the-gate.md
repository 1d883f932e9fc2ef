# The gate as a state machine

Topic: Following PostgreSQL

## Problem

"May this commit pass?" was answered by 1,288 lines in 11 files of the fence. They read the clock in 17 places and queried in line, so nothing passed during a query, and only PostgreSQL could test them.
[The witness](the-witness.md) would have added a third proof to that.

## Design

Package `gate` takes commits, answers and the time. It gives the number of commits that are cleared, and one question: wait, glance, make a round, or call or dismiss the witness. `fence/serve.go` does as it says.
The proofs do not read the clock, and the schedule proves nothing.

**Glances are in flight.** Their requests go straight to the socket of the fence's session, and a goroutine reads the answers. To a primary that is over 1 ms away, eight are sent in each round trip while writes come,
so a commit and the glance that sees it travel back together. They stop when 200 have brought no write. A census still has one at a time, since it asks about rollbacks and gives up after four.

## Options for rounds

| option | verdict |
|---|---|
| Glances on a session of their own, so that a round never holds them up. | Not built. It takes one of the three places that heartbeats, copies and the publisher share. And each session has its own time for a reload. |
| A look on another goroutine. | Not built. It gains nothing on one session. A commit after a real change must wait for the look in any case, or pass in doubt and reset its readers. |
| **Make no round that commits do not need.** | Chosen. The looks that could have run beside the stream were those after vacuum and `ANALYZE`. The witness shows them to be needless. |

So a commit still waits for an unrelated query once in 10 s, and for a look after a migration that does not concern it.

**A look's independent statements are sent together.** After a new policy it takes 18 round trips in place of 35, after a new column 20 for 37, and after a false alarm 10 for 15.
At a round trip of 8 ms, the longest delay around a new policy went from 597 ms to 384, and around a new column from 448 to 271, in one run each. That includes preparing statements and a second session's settings.
We thought that 8 would take a function on the server. [It did not.](looks-in-stages.md)

## The simulation

A history is made in advance. Each transaction takes its ID, takes its lock, logs its end, is flushed, becomes visible and lets go, each at its own time. A tick or a glance reads those in PostgreSQL's order, with gaps.
The witness starts late, stalls or is lost. Rounds and glances fail, and gates are replaced. A commit that passes must be visible, and each migration and reload before it must be known or in doubt.
200 seeds take a second or two.

We planted 29 bugs, each by an overlay of one line. The seeds find 21. Two need a moment that 600 seeds did not reach, and have tests of their own.
The other six remove a check that another one repeats, and nothing fails.

## Measured

Without a witness, at 4,000 commits a second and a round trip of 8 ms, the median went from 15.8 ms to 10.1, and the p99 from 31 to 26. That includes [the census's new rules](a-dammed-stream.md).
Nearby nothing changed. The method and the other figures are [the witness's](the-witness.md#measured).
