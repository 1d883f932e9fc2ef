# A prefetched preload showed rows from before an awaited write

**Found by** a tester of the clients (a model).

**How it showed.** A revoked row came back for a moment, marked stale, after `waitFor` had resolved.

**Cause.** A preload was compared only with rows that were still held for its query.

**Fix.** The client keeps the latest position for which a wait has resolved. A hook that mounts with an older preload does not show it.

**Cost.** Such a screen is `loading` for a round trip.

**Test.** "a preload from before a write…" in `clients/js/test/preloaded.test.tsx`.
