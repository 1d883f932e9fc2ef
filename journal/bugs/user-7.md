# A node with a wrong login was ready

**Showed.** After a rolling restart with a typo in the URL, all nodes were ready and `status` listed no problem, though none could take over.

**Cause.** A follower never logged in, and a refusal did not stop a node that had tables.

**Fix.** Every node [logs in once](user-1.md) before it takes anything from a peer, and stops if that is refused. A later refusal, and a reader that has had no standby for 5 s, are problems in `status`. `fanlight_login_refused` and `fanlight_standby` show them.

**Test.** `TestANodeWithAWrongLoginStopsAmongGoodPeers`, `TestAReaderSaysThatItHasNoStandby`, `TestTroubleIsAProblemThoughAllAreReady`.
