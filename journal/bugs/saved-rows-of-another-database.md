# Saved rows showed under another cluster

**Found by** a tester (a model) of 0.3.0.

**How it showed.** An application had a database for each workspace, and one sign-in. Offline, the second workspace showed the first one's rows. Only the option `name` prevented it.

**Cause.** Rows were kept under the token's claims alone.

**Fix.** Without a `name`, the hash that names a snapshot also covers the client's URLs, sorted. It takes the whole URL, since a proxy may choose the cluster by the path or the query.

**The option that lost.** The URLs could have been the default `name`. But a name has its own era, so a sign-out in one workspace would have left the others' rows on the device, and `storage.clear()` has no client to take URLs from.

**Cost.** A changed list of URLs costs one load. Nothing tells which cluster 0.3.0's rows came from, so [they serve for any](ops-upgrade-hides-saved-rows-of-030.md) until the user's next save.

**Test.** `clients/js/test/device.test.ts` runs one device through random users, workspaces and sign-outs. It fails if the URLs are left out.
