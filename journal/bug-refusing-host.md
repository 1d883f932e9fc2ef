# A listed host that refuses the login hides the primary after it (open)

**How it showed.** Nodes followed the second host of `--db`. The first was installed afresh, and answered `28P01` or `3D000`. The reader did not start again after a stop, no other node could take over, and a commit was not delivered in 30 s. Found by a tester (a model) of the operator's tools.

**Cause.** The driver, like libpq, tries no further host after such an answer.

**What was tried.** Once a node knew which host the cluster follows, any other that refused counted as down. That mended the case above, but for a node with an empty disk. A tester (a model) broke it twice:

- Nodes were down while the first host was promoted, and it then refused their login. They passed over it, followed the former primary, and gave a revoked row with no mark. Before, they had stopped with the refusal.
- With only `hostssl` in `pg_hba.conf` and a standby listed first, a node no longer changed to its other password.

A node cannot tell a promoted server that refuses it from one that was installed afresh. Here results are marked stale and none is wrong, which is the lesser harm, so the fix was undone.

**Test.** `TestALoginPassesOverAHostThatRefusesIt` in `internal/follow/source` is expected to fail.
