# Parameters filled a node's memory

**How it showed.** 38 MiB of requests with a million empty parameters each grew a node by 1,422 MiB. Parameters of 1 MB did the same over 13 connections.

**Cause.** Nothing bounded their number, and no account of the user or the node had them.

**Fix.** More than 65,535 are rejected before any is allocated. A query counts 32 bytes more for each, against its connection, its user and the node. A request that is still arriving counts against the node too. Each connection has 64 KiB outside the node's bound, so large holders lock nobody out. An unsubscribe drops a subscribe that still waits. The two cases now grow a node by 15 and 274 MiB.

**Cost.** Two new limits: 127 MiB a user and 384 MiB a node.

**Test.** `gateway`'s `TestAQueryHasNoMoreParametersThanOnPostgreSQL`, `TestParametersCountAgainstTheNode` and `TestParametersCountAgainstTheUser`.

**A resume that was past the user's quota by itself was sent from node to node for good,** as after the limit is lowered. It now keeps the subscriptions that fit: `TestAResumeThatIsPastTheUsersSubscriptionsByItselfKeepsThoseThatFit`.
