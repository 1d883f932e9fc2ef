# A late node sent clients away into a reset

**Found by** a tester of the system's limits (a model).

**How it showed.** Two nodes took unequally long over a burst of 0.3 s. Once one was calm, the other sent it clients that were past `--history`. 456 of 1,200 got `expired`, though staying would have cost no step.

**Cause.** A node held such clients only while their lag fell. Lag is in the primary's time, so behind a dense burst it grows until the very end.

**Fix.** It holds them while the bytes of the log that they are owed shrink fast enough to end within ten histories. It also does while they advance by under a tenth of the passing time, for up to ten histories: no node could keep such a pace up, so moving would not help. Either sign counts for a quarter of the history.

**Weighed.** Commits or bytes owed alone fail on a busy database, whose other commits add more than the burst's users work off. Holding always was [tried before](late-move.md), and then adding a node never ends an overload.

**Cost.** The script's burst is now worked off by one node in 58 s, where two took 35 with the resets. A burst that takes under ten times as long to deliver as to write, amid more log than it has itself, still looks like a lasting overload.

**Test.** `TestClientsPastTheHistoryAreHeldThroughABurst`. The tester's script now has no reset.
