# A collection kept a revoked row while a write to it was under way

**Found by** a tester (a model) of [the fix for revocations](public-revoked-device-keeps-rows.md).

**How it showed.** The result was `loading`, and the collection still had the whole edited row, since the wait for its write never ended.

**Cause.** Guesses were rolled back only at an error or under other claims, and a revocation is neither.

**Fix.** They also go when the client has dropped its rows as nobody's.

**Cost.** Such a write is reported as failed, and may still commit.

**Test.** "a write's guesses outlast a refresh that resets nothing, and go at a revocation" in `clients/js/test/bindings.test.tsx`.
