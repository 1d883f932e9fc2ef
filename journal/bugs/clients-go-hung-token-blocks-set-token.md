# A hung `RefreshToken` kept the Go client offline

**How it showed.** `SetToken` gave a good token, and the result was live only 44.5 s later. Found by a tester of the clients (a model).

**Cause.** The fetch held a mutex that every attempt needed, and only the attempt's limit ended it. A hung refresh on an open connection was never repeated either.

**Fix.** The client stops waiting when a token is set, or after 15 s, whether or not the function heeds its context. The limit doubles up to 60 s while it runs out.

**Cost.** A token server that always takes over 15 s is asked twice.

**Test.** `TestAHungRefreshHoldsUpNeitherSetTokenNorTheNextOne`.
