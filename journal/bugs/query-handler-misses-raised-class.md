# WHEN OTHERS missed an application's error of class 53

A tester of queries and functions found it. The subscription ended with `53400`.

**Cause.** Fanlight knew its own errors by their code.

**Fix.** `sqlerr.Error.Raised` marks a `RAISE`, and outlives `value.Failed` and `OfPolicy`. `OTHERS` leaves out `57014`.

**Test.** `unreached.sql` in `TestAnswers`.
