# Handing a stopping node's clients over

Topic: The cluster

**Problem.** A stopping node closed 1,000 connections a second, and each client then picked any node. In a rolling restart of four half-loaded nodes, moved users waited 0.6 to 1.6 s at p99,
and one node reached 1.8 times its share.

| Option | Outcome |
|---|---|
| A new record that says "leave now" | Both libraries would change, and released clients would gain nothing. |
| Advice alone | A live client moves only to a node that says it has room, and none does while all have their share. |
| **Advice, and peers that make room for a stopping node's clients** | Chosen. Clients already open the next connection before they leave. |

The stopping node says so in its status, in a field that earlier releases pass over. A ready peer then has room until it is a tenth past the mean that the stop will leave.
The stopping node draws each target by how far it is short of that mean. Always taking the emptiest would give one core all the handshakes at a time.

The advice is spread over 70% of `--drain-time`, and goes to at least 250 clients a second. Whoever is left a second after the last advice is sent away as before. That covers clients that take no advice or know only this node,
and peers of an earlier release. A node that is itself 2 s behind, or whose peers are all stopping, sends everyone away at once.

**Wrong guess.** That a node with no ready peer could give up at once. In a rolling restart, the peer that has just passed `/readyz` has not always said so yet, and the first test handed nobody over.

**Results.** 16,000 users over TLS at 1,300 transactions a second, on four nodes of one core and PostgreSQL 18. Each cell is one run's p99 of all deliveries.

| Run | Closing | Handing over |
|---|---|---|
| two followers in turn, beside the bulk transaction | 507 ms | 246 ms |
| one follower | 617 ms | 111 ms |
| the reader | | 66 ms |

The last two rows also have [the gate's yield](handshakes-yield.md). In the first, lost connections fell from 9,168 to none, and the fullest node ended with 5,331 users in place of 6,173. The target of 100 ms is missed in two of three.

Behind HAProxy, which hides the nodes' names, TypeScript clients of this release and of 0.2.0 also moved by advice: of 80, two stops sent none away.

**Cost.** A node with clients takes up to 8.5 s to stop, where one with 4,000 took 4 s.

**Tests.** `balance/handover_test.go`, and `TestAStoppingNodeSpreadsItsClientsOut`. `TestAdviceIsFollowed` has both libraries' part.
