# A new key's tokens were turned away while it was being fetched

**How it showed.** A key was published and then used, and the key server took 200 ms. Of 300 clients, 11 refreshed during the node's fetch, were told to come back, turned stale and got the reset `claims`. A tester (a model) of the clients found it.

**Cause.** The first token took the one turn to fetch. The others found no turn, and did not wait for that fetch.

**Fix.** A token with an unknown key waits for a fetch that is under way, and then looks again.

**Cost.** A forged token may wait as long too, unless fetches are failing.

**Test.** `auth`'s `TestTokensThatArriveDuringTheFetchOfTheirKeyWaitForIt`.
