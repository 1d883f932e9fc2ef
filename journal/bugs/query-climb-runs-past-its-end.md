# A bounded climb failed on a cycle

A tester of queries and functions found it. The subscription ended with `54000`.

**Cause.** The recursion that stood for the loop dropped a bound whose exit returns true, and its counter kept rows from repeating.

**Fix.** Such a bound stays. A loop with a counter is restated only if it has a constant bound. Cost: any other gets no probes.

**Test.** `unreached.sql` in `TestAnswers`.
