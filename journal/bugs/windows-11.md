# A comparison with a shifted `now()` failed on a row near either end of time

**How it showed.** `at > now() - interval '7 days'` gave `22008` once a row had `294276-12-31`.

**Cause.** The interval is moved to the row's side, where the sum overflowed.

**Fix.** That sum now ends at the infinities.

**Cost.** None.

**Test.** The case `sql-now-and-ends-of-time`.
