# A `ROLLUP` key with its literal spelled in another way gave a value for NULL

**Found by** a tester of the fixes. 0.3.0 has it too.

**How it showed.** `SELECT day, day > date '2026-06-01' … GROUP BY day, ROLLUP (day > '2026-06-01')` had a value in its totals.

**Cause.** An expression that was not written like a key was computed from other keys where it could be. That is harmless only if every set has the key.

**Fix.** Such a spelling is refused with `0A000`, as [others](../planner.md#keys-of-groups-that-cannot-be-matched) are.

The same tester then found two more forms, which are refused too. One is two *keys* that differ only in a literal's spelling, which PostgreSQL takes for one. The other is a literal under a cast, as in `coalesce(at, date '…')`, which binding leaves unfolded.

**Weighed.** Taking it for the key is right for literals. But binding also makes `n + (1 + 1)` equal to `n + 2`, which PostgreSQL may compute, so that trades one wrong answer for another.

**Cost.** A query that groups by a column and by an expression of it in only some sets must spell that expression alike.

**Test.** The cases with "write it the same" in `corners.sql` of `TestAnswersOnPostgres`.
