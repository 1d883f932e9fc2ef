# After a sign-out, another tab stayed live as that user

**Found by** a tester (a model) of the technician's app.

**How it showed.** Ann signed out in one tab. Her other tab got her new jobs, sent the write that was to wait, and could finish jobs.

**Cause.** A sign-out changed the store's era, which only stopped other clients from saving.

**Fix.** An era names the user who signed out, and the era before it. It is announced to this tab's clients and on a `BroadcastChannel`, before anything is erased. A client of that user ends with `08003` and the event `failed`. One that missed the notice finds the era at its next save or write, or when its page is shown again. If it has missed more than one era, it ends whoever left.

**Weighed.** Ending every client of the store is simpler. But React makes the next user's client before the last one's cleanup signs out, and some applications keep two accounts open. The code `28000` was rejected since `reconnect()` revives such a client, and since giving up erases rows, which by then may be the next sign-in's.

**Also.** A client that was ended so clears nothing in its own `signOut`, and discards only the writes that it knew. A `keep()` from before a sign-out removed the next sign-in's pin of the same query, and now touches nothing.

**Cost.** 0.6 kB with gzip. The era keeps a hash of the last user. Clients with no `storage` share nothing, and are not told.

**Test.** `clients/js/test/signout.test.ts`. In Chromium, `TestEachOfflineWriteCommitsOnceInOrderAsItsOwnUser` and `TestTheTechniciansAppWorksOffline`.
