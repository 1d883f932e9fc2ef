# A reload on a full server starved the heartbeats

**Found by** a review of d8a877a4's design, after a full run had failed in `TestAReaderKeepsItsSessionsOnAFullServer`: a call on the control row tried to log in, and got `53300`.

**How it showed.** With one session beside the lookout and no login to be had, results were marked stale after 2 to 4 of 4 reloads.

**Cause.** Nothing owned the sessions. The driver's pool ties each borrower to a login of its own, so `withSpare` polled, in no order, and gave up after 5 s. The zones' survey took the session again as soon as it had given it back.
The pool and its users also had eight ways to close a session that could not be had again:

| way | now |
|---|---|
| a statement's context ended, as when a witness failed | a short question may finish: for 250 ms, or 3 s while logins are refused. Long work is then cancelled in the server. |
| a transaction was left open, as by every audit | it is rolled back |
| the driver's `BeginFunc` closes the session if its context ends | it is not used |
| a second without use, or an hour's age | beside a fence the last spare is kept, and all are while logins are refused |
| a fence's first look, or a change to the login's settings, closed them all | only the reading of the settings waits for a new login |
| a witness under a login with no limit always closed one | a place is reserved, which closes a session only if all places are taken, and never one of the last two |
| so did the check of the address, with a full pool | the same |
| a renewal with a full pool closed them all | the same |

**Fix.** Package `lender` replaces the pool, `fence/spare.go`, `fence/renew.go`, `makeRoom` and `shrinkPool`. All borrowers stand in one line, with calls on the control row first, and each takes whichever session comes first.
`discard` is the only place that ends one. A survey's parts are a third as long, and while logins are refused it pauses between them, since a heartbeat takes up to four turns.

**Weighed.** A queue in front of the driver's pool would have given the order, but its idle time, lifetime and release close sessions behind any wrapper's back.
The question whether the application waits behind a copy must not wait in line, since the copy may hold the only session. It fails at once as before, which ends the copy.

**Left.** The server itself ends a session after 2 s without a word, so a process that is paused for that long on a full server loses its spares. That is what keeps a paused node from holding the role's places.

**Runs.** `TestAReaderKeepsItsSessionsOnAFullServer` passed 276 times under the race detector on five saturated cores, in three builds, and never failed for want of a session.
It failed twice for [a race that another fix had brought](transcript-not-compared.md), and 90 of the passes came after that was mended. Six runs whose servers we stopped under them are not counted.
One run of another test lost a heartbeat to the server's 2 s, probably in a stall of the process. A call on the control row is now made again after that error, which has no test.

**Cost.** A stream that ends beside a silent server closes up to 250 ms later. A survey takes three times as many round trips.

**Tests.** `lender`'s `TestNothingCostsAStarvedNodeItsLastSession` generates borrowers that are cancelled, time out, fail and leave transactions open, with all logins refused. `TestHeartbeatsGoFirstAndTheRestInTurn` has the order.

At 6461a121 that test then passed 99 more times out of as many, under the race detector, fourteen at a time on twelve cores.
