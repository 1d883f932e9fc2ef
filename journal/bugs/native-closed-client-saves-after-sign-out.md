# In Kotlin, a closed client saved its rows after the next one's sign-out

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** `close()`, and at once a new client's `signOut()`. The rows were back in the store in 5 of 15 tries with 10 MB.

**Cause.** `close()` only posts its work, so its last save can come after the erasure.

**Fix.** `close()` notes the program's count of erasures. If that has moved by the time of the save, and the key is gone, nothing is saved. The count alone would let one user's sign-out cost another store its last save, and two objects may stand for one folder, so it cannot be kept by store.

**Cost.** A client's first save is lost if it comes at its close, in the moment of any other's erasure.

**Test.** `TestAClosedClientDoesNotSaveAfterItsSuccessorsSignOut`.
