# A policy's error quoted a value

**How it showed.** Under `USING (org_id = my_org())`, a helper's failed cast sent the user the text of a column that they may not read.

**Cause.** A scan's probes restate the policy's keys, and were evaluated outside the masking of a policy's errors.

**Fix.** Probes mix the policy's keys with the query's. After a data exception in them, the policy's own probes are evaluated alone, and the message is masked if those fail too.
If the policy has subqueries and no probes of its own, it is always masked. Masking every such error would blame the policy for the user's own bad cast.

**Cost.** None without an error.

**Test.** `TestAPolicysKeysQuoteNoValueInTheirErrors`.
