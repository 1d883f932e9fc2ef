# `/live` never answered a query that its node refused

**How it showed.** With the node's windows full, or its primary paused, a request got no status in 30 s, where the docs promise 503. Found by a tester (a model).

**Cause.** A stream is a client of its own node, and a client asks again after a refusal, for ever. The headers wait for the first event.

**Fix.** A refusal before a stream's first result is its error.

**Cost.** The caller must ask again itself.

**Test.** `node`'s `TestAStreamWhoseQueryIsRefusedGets503`.
