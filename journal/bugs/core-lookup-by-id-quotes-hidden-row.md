# A function of one row in a view's `FROM` ran before its `WHERE`

**Found by** a tester (a model) of the core.

**How it showed.** A view of `docs, jsonb_to_record(doc) r (n int) WHERE is_member(org)`, asked for another tenant's `id`, quoted that row in `22P02`.

**Cause.** Such a function is no item of the join. It becomes a check among the conditions, in the place of the `FROM`, and so counted as written before the `WHERE`.
[The fix for lateral items](refix-cast-in-join-key-quotes-hidden-row.md) missed it for that reason, and so did [the check of plans](../plan-audit.md).

**Fix.** `checksLast` puts such a check behind the other conditions, for both. One that holds a `RAISE` stays ahead of the hazards that follow it, since it may guard them. Cost: the function is computed once more for each row.

**Test.** `TestAViewsJoinKeyOrFunctionFailsOnNoHiddenRow`, and seven more forms in `TestNoPlanFailsOnARowThatAViewHides`.
