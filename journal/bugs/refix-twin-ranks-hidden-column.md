# Shared ties ranked a column that one copy shows for one row

**Found by** a tester (a model) who read [the fix for `WITH` queries](core-with-read-twice-mixes-rows.md).

**How it showed.** A view gave everybody's place and the user's own salary. The places followed all salaries. Nested set functions were likewise sorted by a hidden element.

**Cause.** A column counted as shown if any copy showed it. A set function's columns are never marked as secret.

**Fix.** Only a table's column that all copies show is ranked. The rest go into the hash, which [can confirm a guess](query-definer-order-ranks-hidden-value.md).

That fix also searched each copy of each `WITH` query, so eleven that double each other got `54001` in `TestBadInputDelaysNobodyElse`. Now only those are searched that choose among rows.

**Test.** `TestTiesRankNothingThatIsShownOnlyInPart`.
