# One user's `ORDER BY` kept twelve times the table

**Showed.** Sorting by a long text that was NULL in the first rows built twelve automatic indexes of 200 MiB each. Indexes built on short values did the same when long ones came.

**Cause.** An index's size was guessed once, from its first 256 rows.

**Fix.** An automatic index is weighed by all its keys. A build stops as soon as it passes the budget, and an index that outgrows it is dropped before it takes the commit's keys. What a key has beyond 256 bytes counts eight times, for the copies that a build makes, and counts until the history lets go of it.

**Cost.** A large table gets no automatic index on a long text, so such an order reads its whole range. An index in the database serves it as before.

**Test.** `TestAutomaticIndexesAreWeighedByAllTheirKeys`.
