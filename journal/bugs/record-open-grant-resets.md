# An open GRANT reset its role at other roles' changes

**Found** by the recorder's author. While a `GRANT` to the reader's role was open, each of 6 changes to other roles reset it.

**Cause.** A row that is not yet committed looks like one that came and went. Ignoring dead rows while a transaction is open would hide a real grant and its revocation.

**Fix.** Those take two commits. So a look now counts the transactions that have committed since the last round, less the stream's commits whose records are too short to hold
a change to the catalogs, and the reader's own nudges. If at most one is left, the look is *lone*: nobody can have seen a state that the two looks did not.
It then doubts nothing for dead rows, for further updates of a table's, function's or setting's row, or for roles' probes that could not tell.
That also ended [the reset for one large migration](reader-large-migration-resets-policies.md), and for [two grants in one transaction](promises-8.md).

Columns are counted as before, since rows are also logged inside a transaction. The count does not start again while a transaction is visible and still has its lock: by our reading, another could undo its change before any alarm.

**Cost.** Two more queries in each look, and a list of the IDs since the last tick.

**Second fix.** A savepoint's ID, another database's commit, a write of unpublished rows and a commit that the stream has yet to bring all count, and a new reader has no count. Such a look now asks
[the physical log](../the-trail.md) whose memberships came and went. Without that log it doubts as before.

**Tests.** `fence/lone_test.go` and `TestTheLogTellsWhatCameAndWentFromWhatOnlyLooksSo`, each case with its twin.

**A later reading,** by a model that wrote neither this nor `columnnames.go`, looked for a leak in both and took nothing back. These were its suspects.

| suspect | why it does not leak |
|---|---|
| Two commits just after a lone look's snapshot, whose dead rows that look ignores and then records as known | They are recorded only at the end of the next round, whose tick they have stirred, and whose look counts both. |
| A commit that is undone while a description is being printed | A function's printed parts are in `namedRow.Rest`, which is read at the snapshot. |
| A subtransaction or a prepared transaction that was running at the start of the count | The snapshot lists its top transaction, which counts when it ends. |
| What held inside the one transaction, and shows in the rows that it logged | Columns, labels, keys and publications have counts and versions that ignore `lone`. |
| A name that two columns had, whose dead row is cleared | Each term of `ownNames` is a lower bound, and the slot keeps the dead rows of all commits that have yet to pass. |
