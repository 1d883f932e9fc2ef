# The repair of a publication fails the operator's next edit of it

**Found by** a full run of the tests. `TestAnEditedPublicationGivesNoWrongAnswer` changed what `fanlight` publishes, truncated a table and changed it back. The last statement got `tuple concurrently updated`.

**Cause.** The reader repaired the options within milliseconds of the first statement, which is just when a script's next one comes. `ALTER PUBLICATION … SET` takes no lock, so the later of two fails.

**Fix.** As for a table's replica identity. The options are repaired only once the publications have been left alone for a second. Any repair rolls back if a statement has come to wait for it.

**Cost.** Results are stale for a second longer after such an edit, and those of tables in `fanlight_by_index` after that was switched off.

**What remains.** An edit between the repair's last look and its commit, as in [known-58](known-58.md).

**Test.** `TestARepairFailsNoEditOfAPublication`.
