# A new key's tokens were turned away while it was being fetched

**How it showed.** A key was published and then used, and the key server took 200 ms. Of 300 clients, 11 refreshed during the node's fetch, were told to come back, turned stale and got the reset `claims`. A tester (a model) of the clients found it.

**Cause.** The first token took the one turn to fetch. The others found no turn, and did not wait for that fetch.

**Fix.** A token with an unknown key waits for a fetch that is under way, and then looks again.

**Cost.** A forged token may wait as long too, unless fetches are failing.

**Test.** `auth`'s `TestTokensThatArriveDuringTheFetchOfTheirKeyWaitForIt`.

## When a node fetches keys

This is the detail that the manual leaves out, as it stood at commit 2557c09d.

| What | How |
|---|---|
| The TLS certificate | Replace the two files. New connections use them within 3 seconds, and open ones stay. A pair that does not match is not used, and sets `fanlight_reload_failed`. |
| A key in the JWKS | Publish it, then sign with it. A node fetches the JWKS every 5 minutes, and when no key that it knows verifies a token, at most every 5 seconds. Tokens that arrive during a fetch wait for it. A key may be replaced under the same `kid`. Between fetches, a token that fails under a known `kid` is told to come back if its `iat` is later than the last fetch, and is refused otherwise. While fetches fail, it is told to come back. A withdrawn key stops working at that fetch, but an open connection lasts until its token expires. An entry that cannot be read, or is not for signatures, is skipped. A fetch that fails sets `fanlight_reload_failed`, and is repeated every 5 seconds. A node that has run before starts even if the key server is down or gives no key set, and is not ready until it has a key or a JWT secret. A 4xx other than 429 stops its start, as a wrong URL. |
