# A query with `withSchema` could not use rows at hand

**How it showed.** It threw for a worker's cursor, for saved rows and for a preload. Found by a tester of the clients (a model).

**Cause.** The check of a plugin wanted its promise settled, in the task that had made it.

**Fix.** That part of the check waits for the promise's turn, and each later row repeats it.

**Cost.** A plugin that changes rows afterwards fails on rows at hand only at their next change.

**Test.** "a plugin that only changes the SQL…" in `clients/js/test/conversions.test.tsx`.
