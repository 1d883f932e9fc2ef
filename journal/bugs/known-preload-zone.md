# A preload with a `Date` could have other rows than the live query

**Found by** a model that read the manual against the promises.

**How it showed.** Drizzle and Kysely send a `Date` in the device's zone, as `pg` does. Compared with a `date` or a `timestamp`, it means something else on the server. [The browser found such a preload](client-preload-in-another-zone.md) all the same, and showed it.

**Fix.** `preload` finds out whether each such parameter is a `timestamptz`. If one is not, the result carries the server's own parameters, and a browser whose own differ shows `loading` once it has hydrated.

**Weighed.** Dropping every preload of another zone would lose the usual case, a `timestamptz`. An option for the browser's zone helps only those who know of the trap, and a first request does not tell the zone. Asking again in the two extreme zones triples each preload, and proves nothing for `=`.

**Cost.** The protocol has no types of parameters, so a process sends one request with a bad value for each such parameter, and remembers the type that the error names. The server's HTML still has the rows of its own zone.

**Test.** "a preload with a Date shows where it means the same…" in `clients/js/test/preloaded.test.tsx`, and "a preload says which of its results…" on a node, in `cluster/backend.test.ts`.
