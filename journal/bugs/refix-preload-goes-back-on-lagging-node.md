# A page went from preloaded rows back to older live ones

**Found by** a tester (a model) of the clients' fixes.

**How it showed.** With a `storage`, and a node 0.8 s behind the one that answered the preload, a revoked row came back for that long.

**Cause.** Live rows always ended a preload. Those of a resume or of a kept query come with no subscribe, so they need not hold the commits before it.

**Fix.** They count once the client has reached the preload's position, or after 2 s, which is as late as live rows can be.

**Cost.** On an idle connection, such a hook can stay `stale` for up to a second longer.

**Wrong guess.** The first fix ended the preload before the step that reached it was published, so after a stall the older rows flashed for one render. The same tester found that, as refix-preload-flashes-older-rows. The results are now published first.

**Test.** "live rows of a node that is behind…" in `clients/js/test/preloaded.test.tsx`, which failed without the fix.
