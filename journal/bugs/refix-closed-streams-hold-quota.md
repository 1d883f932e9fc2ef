# Closed streams went on counting as connections

**Found by** a tester (a model) of the gateway's fixes. It is in no release.

**How it showed.** A user with ten `/live` streams, which changed every 100 ms, had 188 of 300 refused with `53300`.

**Cause.** [The fix for half-closed callers](gate-half-closed-request.md) kept each call until a write failed.

**Fix.** That is taken back for streams. **Cost.** A caller that closes its half of the socket gets no stream, as before.

**Test.** `TestAStreamEndsWithItsInput`. It replaces a case that demanded the lingering, and had no second reader.
