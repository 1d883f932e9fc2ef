# Withdrawn keys were trusted for as long as the key server failed

**How it showed.** The runbook said so, though the manual promises 5 minutes. Found by a model that read the journal and the manual against the promises.

**Cause.** Keys had no age. Only a fetch that worked replaced them.

**Fix.** Keys carry the time at which their fetch began, and verify nothing 5 minutes later. Tokens are then told to come back, and a node with no other key is not ready. Keys are fetched every 30 s, so that an outage of over 4 minutes passes unnoticed.

**Cost.** A longer outage of the key server stops sign-ins and refreshes. There are ten times as many fetches.

**Test.** `TestKeysAreNotTrustedPastTheirAge`.
