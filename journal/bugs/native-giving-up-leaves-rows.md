# In Kotlin and Go, a revoked user's rows stayed

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** After a revocation, the provider answered with an error's text. The client gave up, and erased the rows of that text's user, who was nobody. If no token came at all, it never gave up, and went on showing the rows.

**Cause.** Rows were erased by the latest token, and only at the third refusal.

**Fix.** Kotlin erases the rows of every user whom the client has restored or saved. It drops and erases them as soon as a node says that the token is revoked. Go saves nothing, and gives `Loading` from then on.

**Cost.** A user who signs in again after a revocation loads whole results in Kotlin.

**Tests.** `TestARevocationTakesTheRowsAwayThoughNoOtherTokenComes` for all clients, `TestARevocationErasesTheSavedRows` and `TestAClientThatGivesUpErasesTheRowsOfItsEarlierToken`.
