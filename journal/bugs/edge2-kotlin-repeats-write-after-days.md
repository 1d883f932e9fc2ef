# After a fix, Kotlin sent a write again a week later

**Found by** a tester of the fixes (a model).

**How it showed.** A payment was confirmed, and the app closed. A week later the history had changed, the server had dropped the key, and the app paid again.

**Cause.** A confirmed write was [due again in any other history](native-write-leaves-before-rows-have-it.md), however old. TypeScript's limit of a day had not been carried over.

**Fix.** The time of the confirmation is saved, and after a day the write is done.

**Test.** `TestAWriteThatWasConfirmedDaysAgoIsNotSentAgain`.
