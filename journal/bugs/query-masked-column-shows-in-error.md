# An error revealed a masked value

A tester of queries and functions found it. A division beside a masked flag failed only where the hidden flag was true.

**Cause.** The view's `CASE` was pasted into the user's condition, and its `ELSE` alone became a probe.

**Fix.** `withholdValue` seals each value that is computed from withheld ones, also in unions, groups and outer joins. A query is bound sealed, and again open only if it cannot fail on a row. Cost: that second binding, and a sealed value gives probes only as a whole.

**Test.** `TestWhatIsWithheldDecidesNoRowsOrErrors`.

**What failed or is left.** The trial patch took a view's own `auth.uid()` for a failure of the query, which cost everyday queries their keys.
