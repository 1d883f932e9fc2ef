# A late token made a worker miss transactions

**How it showed.** `setToken` came 1 s after the expiry. The loop got no error, but a reset `initial`. Found by a tester of the clients (a model).

**Cause.** The new token cleared the error and subscribed afresh before the busy loop had looked.

**Fix.** A feed keeps its error, so the loop ends with `28000` and can go on from its cursor.

**Cost.** None.

**Test.** "a loop hears that its token expired…" in `clients/js/test/worker.test.ts`.
