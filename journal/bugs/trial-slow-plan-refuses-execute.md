# A query that took long to plan lost its EXECUTE

**Found by** a tester who tried the product as a newcomer (a model).

**How it showed.** A helper with `EXECUTE format(… %L …)` was answered once, and refused with an untrue `0A000` in a query that called it 120 times. Near the edge, chance decided.

**Cause.** Constants may take 100 ms to compute while planning. That clock ran on between them, so it measured all of planning. Once it had run out, no text was known.

**Fix.** The clock runs only while a constant is computed. If it does run out, an `EXECUTE` fails with that limit's own error.
We did not count work in place of time: one call can cost a thousand times more for each byte than another, and planning has no pauses.

**Test.** `TestAnExecuteIsPlannedHoweverLongTheRestHasTaken`.
