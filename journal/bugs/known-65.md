# A slow key server delayed a new key by a failed fetch

**How it showed.** With a server that takes over 3 s, a new key worked only after a fetch had failed and been repeated. Found by a model that read the journal and the manual against the promises.

**Cause.** One timeout bounded both the token's wait and the fetch.

**Fix.** A fetch runs by itself for up to 15 s. A token waits for it for 3 s, and is then told to come back in 1 s. Of fetches that overlap, the one that began last counts.

**Cost.** Up to four fetches can be open at once.

**Test.** `TestASlowFetchGoesOnWithoutItsToken`.
