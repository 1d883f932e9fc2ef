# A unique index that is finer than `=` was taken to mean one row

**How it showed.** With a unique `text_ops` index on a `citext` column, a join lost rows and `LIMIT 1` gave two.

**Cause.** The planner believed any unique index, whatever its operator class.

**Fix.** No plan's result depends on an index: see [bug-design-1.md](design-1.md).

**Cost.** As there.

**Test.** The case `postgres-finer-unique-index`.
