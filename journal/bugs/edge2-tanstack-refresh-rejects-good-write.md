# A token's refresh made a collection report a good write as failed

**Found by** a tester (a model) of [an earlier fix](collection-waits-for-write.md). It is in no release.

**How it showed.** The token got another `sid`, and a colleague changed another row. `isPersisted` rejected, and the write committed.

**Cause.** Guesses were rolled back at any new result under other claims, though nothing read those.

**Fix.** Under other claims they go only when the result is replaced, as patches do.

**Cost.** None.

**Test.** "a write's guesses outlast a refresh…" in `clients/js/test/bindings.test.tsx`.
