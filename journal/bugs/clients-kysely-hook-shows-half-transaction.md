# A hook of Kysely showed half a transaction

**How it showed.** With `CamelCasePlugin`, a dialog that mounted amid commits showed a sum that never was. Found by a tester of the clients (a model).

**Cause.** Its rows are made late, from arrays of cells that later steps changed in place.

**Fix.** A row's cells never change. An edit makes a new array.

**Cost.** A copy for each changed row.

**Test.** "a hook of Kysely that mounts…" in `clients/js/test/conversions.test.tsx`.
