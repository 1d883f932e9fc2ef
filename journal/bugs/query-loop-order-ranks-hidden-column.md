# A definer's loop ranked hidden salaries

A tester of queries and functions found it. Names came in the order of a column that the function only tested.

**Cause.** The loop's rows were sorted by their whole tuple.

**Fix.** That of [query-definer-order-ranks-hidden-value](query-definer-order-ranks-hidden-value.md).

**Test.** `TestOrderInsideADefinersFunctionRanksNothingHidden`.
