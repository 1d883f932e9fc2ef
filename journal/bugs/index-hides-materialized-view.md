# An index does not hide a materialized view

**How it shows.** An index has the name of a materialized view, in a schema that is earlier on the search path. PostgreSQL finds the index and raises `42809`.
A node finds the materialized view, and fails as a query of that would, as with `42501` or `42703`. The same goes for a foreign table.

**Cause.** An index is described only if a table or a plain view has its name (`relations` in `setup/sql/names.sql`).

**Fix.** Materialized views and foreign tables count too, there and in the reader's watch (`fence/sql/versioned.sql` and `fence/sql/passing/pg_class.sql`).
The fix had been put off for fear of the quick path for a refresh. That needed no change, since a refresh keeps every name.

**Test.** `TestAnIndexHidesAMaterializedView` in `fence` makes and drops each of the two, and refreshes the view.
