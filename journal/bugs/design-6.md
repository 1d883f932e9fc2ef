# A child's row was taken for the padding of an outer join

**How it showed.** In `rooms LEFT JOIN assets a`, `to_json(a)` was NULL for a row of a child table that lacks the parent's `NOT NULL`.

**Cause.** The parent's first `NOT NULL` column stood for the presence of a row.

**Fix.** No constraint of a table is used for the tables that inherit from it. For the same reason its key no longer determines other columns in `GROUP BY`: such a query is refused.

**Cost.** One computed column below the join.

**Test.** The cases `postgres-child-without-not-null` and `postgres-templates-and-last-digits`.
