# Revoked rows stayed saved under an earlier list of URLs

**Found by** a tester (a model) of [saved rows of several clusters](saved-rows-of-another-database.md), before their release.

**How it showed.** An application's list of nodes changed, and a grant was revoked. The device reached a node and got the error, but the rows stayed in its store, and showed again under the first list.

**Cause.** Each list counts as a cluster of its own, and an error spares other clusters' rows.

**Fix.** A snapshot has its history's number, which no other cluster has. So a save erases what the same user saved in that history under other URLs. An error is followed by a save. It also erases what was saved under a list that shares a URL with its own, whatever the history.

**A second fix.** If the history changed together with every URL, the old rows still stayed. Nothing told them from another cluster's, and erasing those would empty a user's second workspace. Now a new history keeps the high 20 bits of the lease's last one, and the client compares those. A record that names the cluster would have needed a new flag in the protocol, and would not have known rows that were saved before.

**Cost.** Two histories of one database differ in 32 random bits, down from 52. A copy of a database that keeps its lease counts as the same one, so without a `name`, a user's saved rows of the one replace those of the other. A database that is set up anew is another one.

**Test.** "rows saved under other URLs go with a save from the same cluster only" and "rows go when all URLs and the history have changed…" in `clients/js/test/offline-owners.test.ts`.
