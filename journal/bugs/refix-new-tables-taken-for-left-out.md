# Everyday new tables are taken for left-out ones

**Found by** a tester of the day's fixes. A new tenant's tables were refused with `0A000`.

**Cause, fix and cost.** [The fix for tables that nobody saw](known-7.md) suspected grants and new owners of hiding a rename. That part was taken back.

**Test.** Five cases of `TestATableThatNobodySawUnderItsLeftOutNameStaysOut`.
