# A temporary table's dead rows hid a type that came and went

**Found by** a tester of the physical log and the fence, in 5 of 5 rounds with the reader paused for a moment.

**How it showed.** A temporary table was dropped while a report held a snapshot. After the report and a vacuum, a domain hid another for the time of one write. That write was delivered under the wrong type, with no reset.

**Cause.** The witness moved the oldest transaction ID past those that only made temporary tables. These leave dead rows too, so the ID was no floor for them, and the fence believed that the slot kept rows which then went.

**Fix.** The counts have the last tick's own oldest ID. The rest, and the tests, are those of [wal-rollback-hides-undone-setting](wal-rollback-hides-undone-setting.md).
