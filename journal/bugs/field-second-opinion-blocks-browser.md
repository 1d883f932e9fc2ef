# A second opinion held up a browser's failover for 15 s

**Found by** a tester (a model) of the TypeScript client, in Chromium.

**How it showed.** Behind one address, the link that was to ask a peer went to the silent node too. The page was served again after 16 s.

**Cause.** A browser opens one WebSocket to an address at a time, and that link outlived its session.

**Fix.** There, a spare that has not opened is closed with its session. URLs that differ only in their paths count as one address. The case takes 3.1 s.

**Cost.** At worst one more handshake.

**Test.** "in a browser, a second opinion…" in `clients/js/test/spare.test.ts`.
