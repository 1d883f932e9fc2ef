# Shared totals ran a user's expressions on hidden rows

**How it showed.** `sum(CASE WHEN id = 7 AND salary > 4000 THEN <something costly> END)` took ten times as long if the guess about a hidden row was right.

**Cause.** Summaries and sieves lie below the policy, and evaluated any filter, key or argument that reads no claim.

**Fix.** Under a policy they take only what `plan.Harmless` admits, judged with the values of the arguments. Errors are still kept from those who may not see the row.

**Cost.** For any other expression on a table with a policy, each user reads the rows. Comparisons, `CASE`, `LIKE`, plain arithmetic and cheap functions stay shared.

**The check from outside** no longer gives a verdict. It wants its costly expression to triple the time to a first result, which now includes the wait for a heartbeat. With an expression six times as costly, a first result took 169 ms if the guess held and 185 ms if not, against 302 and 94 ms at 5b3f869.

**Test.** `TestOnlyHarmlessExpressionsRunOnHiddenRows`.
