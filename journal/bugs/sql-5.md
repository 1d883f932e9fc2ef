# A row stayed visible for up to a second past its policy's deadline

**How it showed.** Under `until > now() AT TIME ZONE 'utc'`, a write 200 ms after the deadline was sent.

**Cause.** All but direct comparisons read a clock that was rounded down to the second.

**Fix.** Every use has the commit's own time. To spare most commits, `trendOf` says how an expression moves within a second. One that cannot move keeps the clock of seconds. An inequality with one monotonic side is computed for both ends of the second, and reads the commit's time only if they differ. Probes take the wider end.

**Cost.** Any other form, such as `SELECT now() - at`, is computed at each commit, and sends a step if it changes. Totals under such an inequality are no longer shared, and hold their rows.

**Test.** `TestEachFormOfTheTimeIsExact`, `TestRowComesAtItsMomentWithinASecond`, `TestDateWakesNobodyWithinASecond`.
