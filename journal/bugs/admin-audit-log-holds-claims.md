# The audit log held a refused token's audience

**Found by** a tester of the operator's tools (a model).

**Cause and fix.** A line's `reason` is the client's message, which quoted the token's `aud`, `client_id` or `azp`. The message now names only the claim. Its bearer can read the value from the token.

**Test.** `TestARefusalQuotesNoAudience`.
