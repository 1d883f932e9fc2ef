# One silent connection stops all results

**Found by** a tester of load, whose proxy lost the fence's connection and kept the others.

**Cause.** Only heartbeats had a deadline, and they renewed the lease.

**Fix.** Every socket of a node or a command is watched by package `silence`. When a read or write has waited for 2 s, another connection asks whether that session is at work. If twice it is not, the socket is closed and the session ended.

The first trial had a fixed 10 s, which fails a slow look or the making of a slot for good. A limit that doubles at each cut would take 80 s at the fifth lost connection. So that is left for when nobody can be asked, as on the stand-in.

**Cost.** A goroutine for each connection, and a statement every 2 s beside a long one. A lost connection costs about 5 s and a new stream.

**Not built.** The reader does not give way when heartbeats commit and none arrives, since that is also how a huge transaction looks. A server process that is stopped in the middle of a statement counts as at work.

**Tests.** `TestTheReaderGoesOnWhicheverConnectionIsLost`, `TestASilentStatementThatIsAtWorkIsNotGivenUp`, `TestTheSetupGivesUpAConnectionThatIsLost`.
