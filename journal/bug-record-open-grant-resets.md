# An open GRANT resets its role at other roles' changes (open)

**Found** by the recorder's author. While a `GRANT` to the reader's role was open, each of 6 changes to other roles reset it.

**Cause.** A row that is not yet committed looks like one that came and went.

**Why it is open.** No fix was built. Nothing shows whose an unseen row is, and ignoring dead rows while a transaction is open would hide a real grant and its revocation.

**Test.** Its script is in `e2e/open`.
