# Lists over a table without a key did not pair up

**Found by** a tester (a model) of the core. `json_agg(name), json_agg(phone)` put each name beside another's number.

**Cause.** [The fix for hidden keys](query-aggregates-pair-wrong-rows.md) gave a group one order only if it had a secret. Without a key, each list was sorted by itself.

**Fix.** Several lists over such a table tie by all their columns. Cost: each holds the others' columns too.

**Test.** `TestAllReadersOfAWithQueryOrAGroupSeeTheSameRows`.
