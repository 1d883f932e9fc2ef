# A set function in a select list lost its order

A tester of queries and functions found it. A `LIMIT` gave other rows than PostgreSQL.

**Cause.** Any `ORDER BY` dropped the function's keys.

**Fix.** `callOrder` sorts by the query's keys, the outer rows' key, and the function's keys. Cost: a longer sort key.

**Test.** `turns.sql` in `TestAnswers`.
