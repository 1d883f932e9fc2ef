# One slow client's resume slowed a node's log

**Found by** a tester (a model), on real nodes.

**How it showed.** A node that was short of memory took 24 MB/s of rewritten rows. One client resumed at 0.4 Mbit/s, and another user waited 10 s.

**Cause.** A replay held its pin on the tables while it waited for the socket, and never moved it. A node slows its log for readers that pin too much.

**Fix.** The pin moves with the replay, and is given up during the wait. If the rows are gone afterwards, the client is told to resume, and is then reset.

**Test.** `TestAReplayHoldsNoPinWhileItsClientReads`.
