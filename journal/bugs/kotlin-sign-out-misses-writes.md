# A sign-out in Kotlin overlooked unsent writes

**Found by** a tester (a model) of the Kotlin client, before its release.

**How it showed.** The client had a visitor's token by the time of `signOut`, or none yet. It reported no writes, and `Unsent.DISCARD` erased none, so they were sent at the user's next sign-in.

**Cause.** It looked under the latest token's user.

**Fix.** As in TypeScript, it looks under the last token that had a `sub`. If there was none, it counts everyone's writes and erases none.

**Test.** `signOutAsNobody` in `clients/kotlin/test/Scenario.kt`.
