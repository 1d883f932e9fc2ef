# A key that was replaced under its `kid` was refused for 5 minutes

**How it showed.** A provider replaced a key and kept its `kid`, or used none. The new key's tokens got 28000 until the next periodic fetch, and their clients gave up. A tester (a model) found it by reading.

**Cause.** Only an unknown `kid` caused a fetch.

**Fix.** So does a token that the keys of its `kid` do not verify, or that has another algorithm. Both kinds share one limit of a fetch in 5 s, and tokens that arrive during a fetch wait for it.
Between fetches, a token that still fails is told to come back if its `iat` is later than the last fetch, so a forger who takes every turn makes no client give up. An older one gets 28000 at once,
because the bearers of the replaced key's tokens must hear that they need new ones. A token without an `iat` counts as older, so it can be refused within 5 s of another's fetch.

**Cost.** Forged tokens can cause a fetch every 5 s, as they could with a made-up `kid`. Such a token's signature is checked twice. It may be told to come back before it is refused, and always is while fetches fail.

**Test.** `auth`'s `TestAKeyMayBeReplacedUnderItsID` and `TestForgedTokensShareOneFetchWithGoodOnes`.
