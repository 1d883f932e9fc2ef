# A refresh was judged by a plan that a migration had replaced

**How it showed.** A policy moved from one claim to another of equal value. A refresh that changed the second then kept the former tenant's rows, and later edits landed on them.

**Cause.** The window survived the migration, and its subscription kept the old plan, which did not read the new claim. `carryOver` then opened another window and called it unchanged.

**Fix.** A survivor takes the new plan, and none survives a change to its tables' indexes, which its alternatives may know of. `carryOver` and `rejoin` compare the results, and reset if they differ.

**Cost.** One comparison of each result when a session changes scope. Not measured.

**Test.** `engine`'s `TestARefreshIsJudgedByThePresentPolicy` and `TestAResultThatDiffersAfterAMoveIsReset`.
