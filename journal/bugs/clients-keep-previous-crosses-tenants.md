# `keepPrevious` kept one tenant's rows under another's token

**Found by** a tester (a model) of the clients.

**How it showed.** The node fell silent, the page set another tenant's token, and then a hook's query changed. The first tenant's rows stayed for the whole outage.

**Cause.** Kept rows went at a list of events: a token that was set or accepted, and a reset. Between the first two, the hook took the old rows anew.

**Fix.** Nothing is kept unless `Results.owned` says that the rows are the latest token's, as for saving them. That replaces two of the events.

**Cost.** Where each refresh changes a claim, a query that changes within its round trip has no previous rows. With the other fixes to whose rows are shown, the bundle passed 19.6 kB, and its test's bound is now 20.

**Wrong turns.** At first nothing told the hooks when the rows were owned again, which a tester of the fixes saw.

**Test.** "keepPrevious keeps no rows of the token before…" in `clients/js/test/react.test.tsx`. Its neighbours now use real JWTs, since the claims decide.
