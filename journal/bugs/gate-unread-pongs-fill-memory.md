# Unread pongs took memory without bound

**How it showed.** 600 connections with no token pinged and read slowly. The node passed its bound of 1 GiB and kept growing. Found by a tester of the gateway (a model).

**Cause.** Only a step was checked against the backlog. Pongs, rejects, accepts and progress were not.

**Fix.** Every batch and pong passes `admitOutput`. A connection that is too far behind may have 128 KiB more of them, so that a pong behind a large step ends nothing. Without a token, any backlog is too much. The node's bounds on output, requests and streams also follow its memory now.

**Cost.** A node with less than 4 GiB ends slow readers sooner.

**Test.** `TestUnreadPongsEndAConnectionThatIsTooFarBehind`.

**What failed.** We first meant to stop reading such a client. Its token's refresh would then have waited behind a large step.
