# One tenant's rows stayed under another's token

**How it showed.** A token of another tenant was set 1 s after the node fell silent. 15 s later the first tenant's row was still on show. Found by a tester of the clients (a model).

**Cause.** Rows were dropped only if no node served the client at the moment of `setToken`. Like saved, preloaded and guessed rows, they did not say whose they were, and stayed until an event that could fail to come.

**Fix.** All four kinds of rows have an `Origin`: claims, history and position. `mayShow` in `origin.ts` judges it, and unknown claims match none. Held rows are a token's after its accept and a progress record. While no node serves the client, any others go, with or without a storage. That is judged at each token and at the end of each session. While a node is answering a refresh, the earlier rows stay, since most refreshes reset nothing.

**Cost.** A change of claims in an outage means `loading` and a whole load, now also without a storage. With its siblings, the fix adds about 2 kB to the compressed client.

**Test.** `clients/js/test/origin.test.ts`, which also plays random tokens, outages and writes.
