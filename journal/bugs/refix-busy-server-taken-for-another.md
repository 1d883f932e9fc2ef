# A server that is full of short sessions is taken for another

**Found by** a tester of [the fix for a moved address](operator-moved-address-refuses-login.md). 150 clients logged in for each request, at `max_connections = 40`. The reader ended its stream as astray, and all results were stale for 30 s and more.

**Cause.** A `53300` with no request for a password passes only if the stream's server is nearly full. That count took only sessions with a role and a database. A process that is still logging in holds a place and has neither, and about half were such.

**Fix.** Those count too. Passing every `53300` from the same IP address was considered, but a new primary is often full just after a failover.

**Cost.** One more read of `pg_locks` for such a refusal. More servers count as nearly full in [the move that goes unseen](address-moves-between-full-servers.md).

**Test.** `TestAServerThatIsFullOfLoginsOwnsItsRefusal`.
