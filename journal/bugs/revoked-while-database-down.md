# A node can miss a revocation that was given while the database was down

**How it showed.** The simulation found it. A node is down, the database is down too, and `revoke` succeeds on the others. That node then reaches the database before any of them, hears none of them, and serves the token until it does.

**Cause.** Neither its disk nor the lease has any trace of the entry.

**Fix.** None is possible while both of these hold: the command succeeds without the database, and a node serves without a majority. The command says when the database lacks the change, and `in_database` does in its JSON.

**Weighed.** Failing unless the whole roster has the entry. That refuses more, and a node that had left the roster earlier still misses it. Having a lone node wait 30 s for its peers only delays the same answer, and slows every recovery.

**Test.** `TestANodeThatWasDownWithTheDatabaseKnowsOfARevocation` is expected to fail.
