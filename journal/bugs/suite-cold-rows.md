# The long test of cold rows was off, and failed when it was on

**Found by** a review (by a model) of the tests that CI does not run.

**How it showed.** `TestColdRowsStayRight` got `53300` in its 30th round.

**Cause.** It closed each view's subscription and not its client, so it passed the limit of 100 connections a user.

**Fix.** It closes the client too. The full suite runs it in the pass `cold`.
