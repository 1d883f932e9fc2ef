# A helper's guard dropped an error amid a commit, and then missed a revocation

**How it showed.** A policy's helper compared two subqueries in an `IF`. One commit changed both, and the second failed, if only on a pair of rows that existed midway.
After that, rows kept coming though the helper should have raised, or the subscription ended with `XX000`.

**Cause.** The guard is restated for a probe under `TrueOrFails`, which drops errors. The second subquery's cell was refreshed inside it. So the cell stayed half updated and marked clean, and no rebuild followed.

**Fix.** An error from a cell's refresh sticks in the `Pass`. No further cell is read, and the commit ends in a rebuild, whoever drops the error.

**Cost.** None without an error.

**Tests.** The cases `sql-guard-fails-amid-commit` and `sql-guard-fails-only-midway`.
