# An idle tab saved rows after a sign-out

**How it showed.** A tab with a client and no query subscribed after another's `signOut`, and saved the user's row. Found by a tester of the clients (a model).

**Cause.** The era was noted at the first subscription.

**Fix.** It is noted when the client is made. If the store fails then, no era of a later sign-out is taken.

**Cost.** Making a client touches the store. One that outlives a sign-out never saves.

**Test.** "a tab that had no query…" in `clients/js/test/offline-owners.test.ts`.
