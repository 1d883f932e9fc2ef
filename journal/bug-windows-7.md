# Shared totals ran a user's expressions on hidden rows

**How it showed.** `sum(CASE WHEN id = 7 AND salary > 4000 THEN <something costly> END)` took ten times as long if the guess about a hidden row was right.

**Cause.** Summaries and sieves lie below the policy, and evaluated any filter, key or argument that reads no claim.

**Fix.** Under a policy they take only what `plan.Harmless` admits, judged with the values of the arguments. Errors are still kept from those who may not see the row.

**Cost.** For any other expression on a table with a policy, each user reads the rows. Comparisons, `CASE`, `LIKE`, plain arithmetic and cheap functions stay shared.

**Test.** `TestOnlyHarmlessExpressionsRunOnHiddenRows`.
