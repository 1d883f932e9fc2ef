# A node took its own cluster for another after a restore

**How it showed.** A tester (a model) who tried to break the fixes found it. After a restore, a new node with a new name started a history before the old one was up. The old one then dropped its revocations and `--leave-out`. No release has this.

**Cause.** Only a stranger had the new history, and nothing said where that came from.

**Fix.** The lease has the history's *origin*: the histories and the roster that it replaced. See [the design](../who-is-kin.md).

**Cost.** A staging cluster on a dump has the real one as its origin. So with the same secret, it believes a real node's directory.

**Test.** `TestNotesOutlastARestoreThatANewNodeMeetsFirst`.
