# A hook that mounted during a write lacked its patch

**How it showed.** After a colleague's commit, it showed a row that the other hooks had removed. Found by a tester of the fixes (a model).

**Cause.** Since [the double count](known-39.md) was fixed, it had no rows from before the write.

**Fix.** A patch remembers the rows that it first met for each query, and a later hook counts from those.

**Cost.** Those rows have the first hook's conversions.

**Test.** "a hook that mounts during a write…" in `clients/js/test/mutate.test.tsx`.
