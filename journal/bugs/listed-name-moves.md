# A listed standby's name moves to a promoted server

**Found** by reading, as a lead beside [the moved address](ops-moved-address-goes-unnoticed.md).

**Cause.** The reader's session stayed with the standby that the name had led to. Only the survey every 10 s met the promoted server. If that refused the login, the old session answered for it for good, and the former primary stayed live.
A second name for the primary was not watched at all.

**Fix.** The login that each host gets every 2 s must reach the session's server, or be [refused by that very server](operator-moved-address-refuses-login.md). A second name is looked up as often.

**Cost.** A standby whose `pg_hba.conf` comes to turn the nodes away now takes `fanlight follow` at once, and not at the next takeover.

**Test.** `TestAListedNameThatMovesToAPromotedServerIsNoticed`.
