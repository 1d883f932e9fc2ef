# A listed host that refuses the login hides the primary after it

**How it showed.** Nodes followed the second host of `--db`. The first was installed afresh, and answered `28P01` or `3D000`. The reader did not start again after a stop, no other node could take over, and a commit was not delivered in 30 s. Found by a tester (a model) of the operator's tools.

**Cause.** The driver, like libpq, tries no further host after such an answer.

**What was tried.** Once a node knew which host the cluster follows, any other that refused counted as down. That mended the case above, but for a node with an empty disk. A tester (a model) broke it twice:

- Nodes were down while the first host was promoted, and it then refused their login. They passed over it, followed the former primary, and gave a revoked row with no mark. Before, they had stopped with the refusal.
- With only `hostssl` in `pg_hba.conf` and a standby listed first, a node no longer changed to its other password.

A node cannot tell a promoted server that refuses it from one that was installed afresh, so that fix was undone.

**Fix.** Under [the rule for two servers](two-servers.md), each host is asked by itself, and logins go to the chosen one alone. A host that refuses counts as one that cannot be reached. It is never taken for a standby, so it gives no ground to move, and a node with no record waits for a peer or for `fanlight follow`. Each host is offered both passwords, without changing the one in use. Only the recorded host's refusal stops a node that has a record.

**Cost.** In the first case above, nodes that were down through the promotion follow the recorded server, if that still takes writes. They did so before too if it was listed first. It is the assumption that nodes can reach the successor of a server that takes writes, and the reader logs a warning every 10 s while a host refuses it.

**Test.** `TestALoginPassesOverAHostThatRefusesIt` and `TestAWrongPasswordIsARefusalWithSeveralHostsToo` in `internal/follow/source`.
