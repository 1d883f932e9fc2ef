# A left-out table that leaves no trace gets published

**[Partly fixed](known-7.md).** It is what remained of [the fix for renamed tables](renamed-left-out.md#tables-that-nobody-saw), which has the options. Grants and policies still apply to such a table.

**Cause.** The catalogs keep no former names. These leave no usable trace if all steps come between two looks:

- The matching name was neither the table's first nor its last, or the table was known under another before.
- A table without such a key was renamed, and then moved, given another owner or put in a known table's place. Or any table was moved into such a place.
- Its schema was itself made and renamed.
- It was detached and got another parent, or its parent then gained a column or was dropped.
- It was detached, and then an inherited column was renamed or dropped, or each got a new default.
- The database was restored, and nobody has looked since.

**Test.** The end of `TestATableThatNobodySawUnderItsLeftOutNameStaysOut`.
