# A late client was not told of a restore of every disk

**How it showed.** After the database and the node were restored together, a client that held a lost commit and was away for longer than `--history` got `expired`, and never `history`. Found by a tester of the operator's tools (a model).

**Cause.** Such a restore shows only in a commit's time, and that was compared only while the log still had the client's position.

**Fix.** A node remembers the last 1,024 pauses of half a second between commits. A restore leaves one, and the commits that it lost lie inside it. A cursor with such a time gets `history`.

**Cost.** 24 KiB. A commit that was itself stuck for all of a pause has a time inside it, so a client that expires at just that one gets `history` too.

At first the engine kept the pauses in memory, so a node that restarted or joined later still said `expired`. They are now in the checkpoint's record, which peers take too. A clock that is set back erases those that it will pass again.

**Test.** `TestALostCommitIsAnnouncedAfterTheLogHasForgottenItsPosition`, `TestALostCommitIsAnnouncedByANodeThatHasRestarted`, `TestAnImageKeepsThePauses`.
