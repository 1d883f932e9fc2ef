# A listed host that refuses the login hides the primary after it (open)

**How it showed.** Nodes followed the second host of `--db`. The first was installed afresh, and answered `28P01` or `3D000`. The reader did not start again after a stop, no other node could take over, and a commit was not delivered in 30 s. Found by a tester (a model) of the operator's tools.

**Cause.** The driver, like libpq, tries no further host after such an answer.

**Why it is open.** No fix was built. That answer is also how a node knows to try its other password, and passing over the host that nodes follow could send them to a former primary, which would show wrong rows. Trying the followed host first should be safe, but changes every login of a failover. Results here are marked stale, and none is wrong.

**Test.** `TestALoginPassesOverAHostThatRefusesIt` in `internal/follow/source` is expected to fail.
