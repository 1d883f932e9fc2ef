# A node panicked in a failover

**How it showed.** With a primary and its standby in `--db`, 2 of about 25 plain failovers ended a node with `index out of range`. With 60 ms on the link to the standby, 4 of 6 did. Found by a tester (a model) of the operator's tools.

**Cause.** The node looked twice at whether the server is a standby: to choose the query for its timeline, and to read the answer. The reply itself can tell of the promotion, and the standby's empty answer was then read as a primary's.

**Fix.** It looks once. A standby's timeline is no longer kept for the connection either, since a promotion changes it. It costs nothing.

**Test.** `TestAStandbyMayBePromotedWhileItIsAskedItsTimeline` in `internal/follow/source`.
