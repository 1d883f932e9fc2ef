# One long key was copied for each of a scan's ranges

**How it showed.** `WHERE s = repeat('x', 15000000) AND id IN (4,000 numbers)` took a node past 3 GiB.

**Cause.** Each range has all its keys, and they are copied and hashed for each. Nothing bounded that, or the ranges of many probes together.

**Fix.** `plan.Ranges` drops a column from a probe if its copies pass 8 MiB, or if the scan's ranges would pass 64 MiB. Probes only restate conditions, so wider ranges give the same rows.
Failing the query was the other choice, but a user could then tune it to the limit, and count a policy's keys.

**Cost.** Such a query reads more rows.

**Test.** `TestALongKeyIsNotCopiedForEachRange`.
