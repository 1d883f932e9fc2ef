# A harmless change just before a restart or a failover resets its table's readers (open)

**Found** by the recorder, at takeovers. [Those are fixed](bug-record-work-mem-in-outage.md), for one change to a table.

**Why the rest is open.** Updates are counted from a row's last place, and we have not shown that another server's slot has kept that version. Two updates within one look still look like a change that was undone.

**Test.** `TestOtherHarmlessChangesDisturbNobody` is expected to fail.
