# A crash just after a new column had its table copied

**Found** by `TestAMixOfFaults`, in one full run: the table's readers got the reset `copy`.

**Cause,** by reading and a test of the fence. After a crash, each table is copied whose storage a look had seen change ahead of the stream. A new column counted, and a large commit kept the stream behind.

**Fix.** Such a table is not copied if its file, key and older columns' types are the same before that look, after it, and on the new server. A lost column, or one with another default, is found by comparing the descriptions.

**Test.** `TestANewColumnThatOutlastsACrashNeedsNoCopy`, which also has a rewrite under a reused transaction ID.
