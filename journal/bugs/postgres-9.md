# A replica of FOR ALL TABLES stopped

**How it showed.** A logical replica failed at the first change to `fanlight.control`, which it lacked, and got no more rows.

**Cause.** The lease was in an ordinary table.

**Fix.** The table is unlogged, so no publication can carry it. [bug-upstream-3.md](upstream-3.md) says how the lease outlasts a crash, and what
that costs.

**Test.** `TestHeartbeatsLogNoRowAndNoPublicationHasThem`.
