# A call that is folded away made an unread argument fail

**Found by** a tester (a model) of a fix of [known-28](known-28.md), which caused it.

**How it showed.** `twice(CASE WHEN true THEN id ELSE slow(id) END, 1 / n)` gave `22012`, though `twice` does not read its second argument. PostgreSQL answers.

**Cause.** We counted the calls and subqueries in an argument's text, to tell whether PostgreSQL finds it too costly to repeat. It counts after folding.

**Fix.** Only an argument that is itself a subquery counts, since no folding removes that. A first try left out the branches that are ruled out, but `OR true` and an expanded function drop parts too.

**Cost.** Other costly arguments again leave the unread one uncomputed, which known-28 lists.

**Test.** `TestAnUnreadArgumentFailsWherePostgreSQLDoesNotExpandTheCall`.
