# Followers kept hanging up on a new reader

**How it showed.** The promise check found the slot standing still after some takeovers. A tester (a model) traced that to slow connections between peers. When each took
1.3 s to open, stopping the reader of five nodes cost three takeovers, the slot stood for 7.3 s, and nodes kept turning unready afterwards.

**Cause.** An upstream had 300 ms, doubling, for the dial, the handshake and the first batch together. Followers gave up and dialled again, so the new reader saw a majority
without log, and gave way after 3 s.

**Fix.** A connection to a peer whose statuses arrive has 2.5 s to open, and the upstream's time starts only then. The tester's case took one takeover, and every node stayed ready.

**Cost.** If a live peer's new connections hang, a node tries another after 2.5 s, and no longer after 0.3 s.

**Test.** `TestSlowDialsCostOneTakeover`.
