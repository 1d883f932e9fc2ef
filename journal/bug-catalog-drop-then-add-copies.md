# Columns that go and come have their table copied (open)

**Found** by a tester, and by the recorder as record-column-comes-and-goes. One unread column is dropped and another added just after the look, or one is added and dropped between two looks. Readers get the reset `copy`.

**Cause.** The decoder cannot tell which columns a row's fields are.

**Why it is open.** Joining the two looks' lists of dropped names was considered, and not built. It needs proof that no new column had such a name for a moment.
The dropped column's own dead row may be cleared at any time, so a count under that name proves nothing. A mistake would put one column's values into another.

**Tests.** Both scripts are in `e2e/open`.
