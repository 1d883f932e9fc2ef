# Clearing the site's storage undid a sign-out

**How it showed.** After `signOut` and `Clear-Site-Data`, another tab saved the user's rows again. Found by a tester of the clients (a model).

**Cause.** A missing era read as the empty one, which every store had before its first sign-out.

**Fix.** A store gets a random era when it is first opened, in one transaction on IndexedDB. A missing one matches none, and the client reports `unsaved`.

**Cost.** Rows that were saved with no era are erased once. After any wipe, only a new client saves.

**Test.** "a wiped store does not undo…" in `clients/js/test/offline-owners.test.ts`.
