# A visit to another tenant erased the first one's closed queries

**Found by** a tester (a model) of the clients.

**How it showed.** After two changes of the token, none of three saved screens opened offline.

**Cause.** A client with a position restored nothing, and its next save replaced the snapshot. A store that answered late did the same.

**Fix.** Where it is too late for saved rows, their queries are asked anew.

**Cost.** A change of claims loads up to `keep` more queries.

**Test.** "a tenant's closed queries outlast a visit to another" in `clients/js/test/offline-kept.test.ts`.
