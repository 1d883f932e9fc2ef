# A branch that is never reached raised its error

A tester of queries and functions found it. An administrator got `P0002` from a lookup that is only for others.

**Cause.** Its condition became the guard of a probe.

**Fix.** That of [query-guarded-statement-runs-first](query-guarded-statement-runs-first.md).

**Test.** `unreached.sql` in `TestAnswers`.
