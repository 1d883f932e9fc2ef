# Nodes never followed a promoted standby if the first host died silently

**How it showed.** A tester (a model) of the operator's tools listed a primary and its standby, froze the first and promoted the second. After 120 s every result was still stale.

**Cause.** Each login tried the dead host first, and that took as long as the whole call was allowed. A stream's login takes a second one inside it, so no shorter
`connect_timeout` helped.

**Fix.** If the URL leads to several addresses, one at which a login took 0.9 s to fail is passed over. A request for TLS, which starts no session, finds out beside
the logins whether it answers again. A proxy, or a server whose disk has stalled, may answer that request and then hang. So after two slow failures in a row, a host
is tried again only when no other has given a login for a second.

**Cost.** Each node waits for a dead host once, and for one that hangs twice. If that was the primary and it recovers, a node's next login there can come a second later.

**Test.** `TestLoginsPassOverASilentServer`, `TestLoginsPassOverAServerThatAnswersAndThenHangs` and `TestASilentServerIsUsedAgainOnceItAnswers`.
