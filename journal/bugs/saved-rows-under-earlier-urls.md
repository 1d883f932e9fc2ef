# Revoked rows stayed saved under an earlier list of URLs

**Found by** a tester (a model) of [saved rows of several clusters](saved-rows-of-another-database.md), before their release.

**How it showed.** An application's list of nodes changed, and a grant was revoked. The device reached a node and got the error, but the rows stayed in its store, and showed again under the first list.

**Cause.** Each list counts as a cluster of its own, and an error spares other clusters' rows.

**Fix.** A snapshot has its history's number, which no other cluster has. So a save erases what the same user saved in that history under other URLs. An error is followed by a save. It also erases what was saved under a list that shares a URL with its own, whatever the history.

**What is left.** If the history changed together with every URL, the old rows stay until a sign-out, or until four later sets push them out. Nothing tells them from another cluster's, and erasing those would empty a user's second workspace. Nodes would have to name their cluster.

**Test.** "rows saved under other URLs go with a save from the same cluster only" in `clients/js/test/offline-owners.test.ts`.
