# An index does not hide a materialized view

**How it shows.** An index has the name of a materialized view, in a schema that is earlier on the search path. PostgreSQL finds the index and raises `42809`.
A node finds the materialized view, and fails as a query of that would, as with `42501` or `42703`. The same goes for a foreign table.

**Cause.** An index is described only if a table or a plain view has its name (`relations` in `setup/sql/names.sql`).

**Why it is open.** The reader's watch has the same list of kinds in `fence/sql/versioned.sql`, and twice in `fence/sql/passing/pg_class.sql`. All four must change together, and the first is installed in the user's database.
A refresh also rewrites a materialized view's row, which has a quick path of its own (`fence/refreshed.go`). That was too much to change just before a release, for the code of an error.

**Test.** `TestAnIndexHidesAMaterializedView` in `fence`, as an expected failure.
