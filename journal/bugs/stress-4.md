# A bulk update ended live queries on a node that was half full

**How it showed.** An update of 40,000 rows, by which no result grew, ended 11 of 50 live queries with `53000`.

**Cause.** All users applied the commit at once, and each was refused for the others' rows in progress.

**Fix.** Costly work on a commit [waits in line](stress-2.md), and is never refused for what others have under way. Of its own rows, only what its set gains counts against the bound.

**Cost.** Work of over 64 KiB may wait for other users' work on a commit.

**Measured,** once on four shared cores. 0 of 50 lost the update.

**Test.** `TestABulkUpdateEndsNoWindowOnANodeThatIsHalfFull`.
