# A new column reset readers after a dropped one and a takeover

**Found** by the recorder's author. The new reader did not know the dropped column's name, which still had a dead row.
[record-work-mem-in-outage](record-work-mem-in-outage.md) has the fix and the test.
