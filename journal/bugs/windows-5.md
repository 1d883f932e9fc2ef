# Shared totals counted rows twice where the ranges of one probe overlapped

**How it showed.** A user with 60 shops counted the sales of 70 categories, and was given another shop. After a large insert the count was 9,650 for 8,500.

**Cause.** 60 by 70 keys are too many, so the ranges went by category alone. The new shop added 70 ranges inside those. That is harmless while rows are read.
But totals took the ranges of a single probe to be disjoint, and merged both summaries of a row.

**Fix.** A scan with one probe asks for totals only if its ranges differ in nothing but their values. Splitting totals by that probe's columns would also do, at a cost to every total.

**Cost.** Such a user reads the rows until its ranges are next found afresh.

**Test.** `TestTotalsCountARowOnceThoughTheRangesOfOneProbeOverlap`.
