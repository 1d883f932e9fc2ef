# A backdated token of a new key was refused for good

**Found by** a tester who read the code against the specifications (a model).

**How it showed.** A provider replaced a key under its id within 5 s of a bad token's fetch. A good token with an `iat` five minutes back got `28000`, and its client gave up.

**Cause.** `iat` was taken for the time of signing, so the last fetch seemed to have come after the token.

**Fix.** A token that no key verifies is refused for good only after a fetch that began after it arrived, if a withdrawn key verifies it, or if its `iat` is 15 minutes before the last fetch. Otherwise it gets a time to retry.
A token whose key has an unknown id is judged as before, once a fetch has sought that id: a first try told the bearers of a withdrawn id to retry, and a test caught that.

**Cost.** A forged token, or one of a key that was withdrawn before the node started, may be told to retry a few times.

**Test.** `TestForgedTokensShareOneFetchWithGoodOnes`.
