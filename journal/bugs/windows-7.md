# Shared totals ran a user's expressions on hidden rows

**Found by** a review of 5b3f869, by models.

**How it showed.** `sum(CASE WHEN id = 7 AND salary > 4000 THEN <something costly> END)` took ten times as long if the guess about a hidden row was right.

**Cause.** Summaries and sieves lie below the policy, and evaluated any filter, key or argument that reads no claim.

**Fix.** Under a policy they take only what `plan.Harmless` admits, judged with the values of the arguments. Errors are still kept from those who may not see the row.

**Cost.** For any other expression on a table with a policy, each user reads the rows. Comparisons, `CASE`, `LIKE`, plain arithmetic and cheap functions stay shared.

**The check from outside** gives no verdict, and fails with "not costly enough to tell". It wants its expression, of about 55 ms, to triple the time to a first result. But that waits for a heartbeat, so that it holds every earlier commit, and takes about 100 ms with the expression or without.

`TestWhatATotalCostsTellsNothingOfAHiddenRow` has the check's table, query and two bounds, and counts allocated bytes in place of time. It finds 16 kB whether the guess holds or not, and 17 MB on a visible row. Without the fix, a right guess takes 17 MB too.

**Test.** That one, and `TestOnlyHarmlessExpressionsRunOnHiddenRows`.
