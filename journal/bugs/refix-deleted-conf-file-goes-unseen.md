# A setting in a file that was deleted again went unseen

**Found** by a tester of the fixes. During an outage, a file in `conf.d` switched row security off and was removed. A write from that time was delivered.

**Cause.** The second fix of [known-24](known-24.md) excused a reload if no file was newer than the last. A deleted file has no time.

**Fix.** Old files only choose the longer limit. So any reload amid writes that no reader sees within a second resets everyone.

**Test.** `TestAnUnwatchedReloadCountsThoughNoFileShowsAnEdit`.
