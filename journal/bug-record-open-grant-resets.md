# An open GRANT reset its role at other roles' changes

**Found** by the recorder's author. While a `GRANT` to the reader's role was open, each of 6 changes to other roles reset it.

**Cause.** A row that is not yet committed looks like one that came and went. Ignoring dead rows while a transaction is open would hide a real grant and its revocation.

**Fix.** Those take two commits. So a look now counts the transactions that have committed since the last round, less the stream's commits whose records are too short to hold
a change to the catalogs, and the reader's own nudges. If at most one is left, the look is *lone*: nobody can have seen a state that the two looks did not.
It then doubts nothing for dead rows, for further updates of a table's, function's or setting's row, or for roles' probes that could not tell.
That also ended [the reset for one large migration](bug-reader-large-migration-resets-policies.md), and for [two grants in one transaction](bug-promises-8.md).

Columns are counted as before, since rows are also logged inside a transaction. The count does not start again while a transaction is visible and still has its lock: by our reading, another could undo its change before any alarm.

**Cost.** Two more queries in each look, and a list of the IDs since the last tick.

**Still open.** A savepoint's ID, another database's commit, a write of unpublished rows and a commit that the stream has yet to bring all count, and a new reader has no count. Such a look doubts as before.
Waiting for the stream would help only the fourth, and hold up everyone.

**Tests.** `fence/lone_test.go`, each case with its twin. `TestOtherHarmlessChangesDisturbNobody` shows what is open.
