# A statement behind a definer's guard ran first

A tester of queries and functions found it. A plain user got the `RAISE` of a later statement, with a hidden row in it.

**Cause.** A later branch's subquery became a probe, which runs before any row.

**Fix.** Behind any branch or check, a probe that would fail reads all rows instead (`unlessFailing`). So does a source of keys that can fail on rows which the query does not meet. Cost: while it fails, each change to its tables tries it again.

**Test.** `unreached.sql` in `TestAnswers`, and `TestWhatIsWithheldDecidesNoRowsOrErrors`.

**What failed or is left.** Trying every such subquery added plans for each helper that casts a claim. Values that read no row are now tried by themselves.
