# Two aggregates paired wrong rows

A tester of queries and functions found it. Over a view without the key, `json_agg(name), json_agg(phone)` put each name beside another's number.

**Cause.** Each aggregate sorted by its own argument. `SELECT a, b INTO` had the same fault: each column took its own first row.

**Fix.** A group has one list of ties (`groupTies`). A limit ties by what any of its readers takes (`Limit.Listed`).

**Test.** `turns.sql` in `TestAnswers`.
