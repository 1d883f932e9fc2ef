# A long escaped literal made `applyOnce` throw, which stopped that user's outbox

**Found by** a tester of the outbox, with a photo of 5 MB that the server put into its statement's text.

**Cause.** One regular expression matched the whole of an `E'…'`, and took a place on V8's stack for each character. The error was no refusal, so the write was sent again for ever.

**Fix.** A loop looks only at the quotes and backslashes.

**Test.** "an escaped text may be as long as a photo" in `clients/js/test/cluster/once.test.ts`.
