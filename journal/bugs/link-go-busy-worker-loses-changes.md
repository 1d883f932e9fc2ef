# A busy worker was ended as idle, and lost transactions

**Found by** a tester of the clients (a model).

**How it showed.** A `Changes` loop took 50 ms for each of 3,000 commits. After a minute the node closed the connection. The worker found that at 150 s, resumed from a position that was 90 s old, and missed about 90 transactions behind the reset `expired`.

**Cause.** A client has one ping in flight, and the pong lay behind the backlog, so it said nothing. The backlog fitted in its own socket's buffer, so the node saw no output being taken either.

**Fix.** A link that has sent nothing for 25 s sends an await for position 0. In Go and Kotlin a timer apart from the client's work does that, so it also covers one callback that takes minutes. TypeScript has one thread, and does it while a pong is overdue.

**Cost.** A timer for each link. A client whose callback never returns now keeps its connection until the node's limit on waiting output ends it.

**Tests.** `TestAClientWhoseCallbackIsBusyDoesNotFallSilent`, and "a client whose pong lies behind a long backlog does not fall silent". Kotlin's has none, since it has no fake clock.
