# Amid a rolling upgrade, upgraded nodes end subscriptions with `0A000`

**Found by** a tester of the operator's tools, with a fixed setting and with a function's whole row.

**Cause.** The reader was still of 0.2.0, whose catalog lacks those facts. Upgraded nodes planned on it as if it were whole.

**Fix.** Under an earlier release's catalog, a query that would get `0A000` waits as in a doubt, and is judged under the new reader's.

**Cost.** Such results are stale until the reader is upgraded. A query that is really unsupported gets its error only then.

**Test.** `TestARefusalUnderAnEarlierReleasesCatalogWaitsForTheNewReader`.
