# In Go and Kotlin, a large result may never arrive over a breaking link (open)

**Found by** a model that read the journal against the promises.

**How it shows.** A link breaks more often than a first result takes to arrive. Each new connection asks for all of it again.

**Cause.** The TypeScript client [goes on from the rows that came](../poor-link.md#a-result-that-is-cut-off), by asking for a patch. The other two cannot read patches, or half of a batch.

**Why it is open.** Each would need a decoder for a batch that is cut off, summaries and recipes. Nothing was tried, since no row is wrong or lost, and the result says that it is loading.

**Test.** `TestAResultThatWasCutOffGoesOn` in `client` is expected to fail.
