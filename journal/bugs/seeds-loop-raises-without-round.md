# A loop without rounds raised its body's error

A tester of queries and functions found it. `total / cardinality(ids)` gave `22012` for an empty list.

**Cause.** The loop was restated as a query, which computes what reads no row ahead.

**Fix.** Where such a value fails, the real loop decides. Other users keep the query and its probes.

**Test.** `unreached.sql` in `TestAnswers`.
