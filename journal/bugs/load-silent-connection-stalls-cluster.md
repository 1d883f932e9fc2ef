# One silent connection stops all results

**Found by** a tester of load, whose proxy lost the fence's connection and kept the others.

**Cause.** Only heartbeats had a deadline, and they renewed the lease.

**Fix.** Every socket of a node or a command is watched by package `silence`. When a read or write has waited for 2 s, another connection asks whether that session is at work. If twice it is not, the socket is closed and the session ended.

The first trial had a fixed 10 s, which fails a slow look or the making of a slot for good. A limit that doubles at each cut would take 80 s at the fifth lost connection. So that is left for when nobody can be asked, as on the stand-in, and for a session or sender that seems to run, as a stopped process does.

**Cost.** A goroutine for each connection, and a statement every 2 s beside a long one. A lost connection costs about 5 s and a new stream. A statement that computes in silence for 30 s is run again, with twice the time.

**Not built.** The reader does not give way when heartbeats commit and none arrives, since that is also how a huge transaction looks.

**Tests.** `TestHowLongASilenceLasts`, `TestASenderThatSeemsBusyAndSendsNothingIsGivenUp`, `TestTheReaderGoesOnWhicheverConnectionIsLost`, `TestASilentStatementThatIsAtWorkIsNotGivenUp`, `TestTheSetupGivesUpAConnectionThatIsLost`.
