# A hook without an answer kept an old preload on show for the others

**Found by** a tester (a model) of the clients.

**How it showed.** Offline, a hook showed a preloaded row that the client had saved as revoked.

**Cause.** The hooks of a preload go over together, and that wait had no end.

**Fix.** It ends 2 s after the first answer.

**Cost.** A hook that is slower than that goes back to `loading`.

**Test.** "saved rows replace preloaded ones only if they are later" in `clients/js/test/preloaded.test.tsx`.
