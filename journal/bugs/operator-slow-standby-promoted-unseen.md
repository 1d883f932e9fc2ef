# A listed standby behind a slow link is promoted unseen

**Found by** a tester of the operator's tools. At a round trip of 0.6 s, the former primary's rows stayed live.

**Cause.** The reader's session saw the promotion, and only asked for a new login. That takes about eight round trips, had 4 s, and a host that timed out counted as down.

**Fix.** What the session sees counts by itself. The login for such a session ends only after 4 s without a byte. `fanlight follow` gives each host 10 s.

**Cost.** None was seen.

**Test.** `TestThePromotionOfADistantStandbyIsNoticed`.
