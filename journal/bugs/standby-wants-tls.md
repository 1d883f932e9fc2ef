# A node stopped if it started during an outage, beside a standby that wants TLS

**Found by** a tester (a model) of the logins.

**How it showed.** `--db` listed the primary and a standby, with the default `sslmode`, and `pg_hba.conf` had only `hostssl`. A node with data that started while the primary was down exited, and did not wait.

**Cause.** The driver tries a standby that it has passed over again without TLS. The standby answered `28000`, which the node took for a mistake in its URL.

**Fix.** That answer counts as an outage if the same login has passed over a standby.

**Cost.** If the primary's own `pg_hba.conf` refuses a node and a listed standby admits it, the node logs the refusal and keeps trying, where it used to stop.

**Test.** `TestAStandbyThatWantsTLSIsNoRefusalWhileThePrimaryIsDown` in `internal/follow/source`.
