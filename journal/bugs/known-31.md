# One tenant's preload showed under another's token

**How it showed.** The same user saw the other tenant's row as `stale`. Found by a model that read the journal and the manual against the promises.

**Cause.** A preload named only its `sub`.

**Fix.** It carries a hash of all claims that count, by [the rule of origins](client-tenant-switch-in-outage.md). Only that of an `anon` token which says nothing of its bearer shows to all.

**Cost.** A server that preloads with other claims than the browser has gets `loading` after hydration. `Preloaded.user` became `owner`.

**Test.** "a client never shows what was preloaded…" in `clients/js/test/preloaded.test.tsx`.
