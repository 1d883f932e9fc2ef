# A list that was scrolled far did not open offline

**Found by** a tester (a model) of the clients.

**How it showed.** After 20 pages it opened as `loading`.

**Cause.** A list starts with one open page. The first `loadMore` closed that, and later ones pushed it out of the closed queries.

**Fix.** With a `storage`, a list holds that query until it ends, and closes it last.

**Cost.** One more subscription for each list. Each closed page still counts towards `keep`.

**Test.** "a list that was scrolled far opens offline" in `clients/js/test/react.test.tsx`.
