# A component that mounts during a write lacks its patch

**Found by** a tester (a model) of the client's fixes. **It is open,** and no fix was tried.

**How it shows.** It has a row that other components of the same query have optimistically removed, until the write settles.

**Likely cause.** Since [known-39](bug-known-39.md), a query that first loads during `mutate` is not patched.

**Test.** Its script in `e2e/open`.
