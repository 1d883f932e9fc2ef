# An idle node kept a dropped table on its disk

**Found** by a tester, before any release. With `--history 2s` and no client, a dropped table of 104 MiB was still on the disk after 100 s. A restart took it off at once.

**Cause.** A large table's rows go once no reader is before the drop, and the engine's log counts as a reader. That drops whole segments, which ended only by size.
So the history was longer by up to 512 heartbeats. That was about 51 s, and became 205 s when [an idle cluster](../idle-cluster.md) began to beat less often.

**Wrong guess:** that reclaiming in the background had lost the rows' span. It had not begun.

**Fix.** A segment also ends once its commits span 45 s. That keeps the default history under twice its length. A shorter history can still be passed by 50 s, which the manual now says.

**Test.** `TestALogOfRareCommitsKeepsUnderTwiceTheDefaultHistory`.
