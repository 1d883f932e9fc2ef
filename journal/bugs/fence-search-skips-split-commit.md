# A search of the log missed a commit that began on an earlier page

**Found by** one run of `TestAWriteAfterAMigrationThatWaitsForItsStandbyIsInDoubt` with a witness that comes and goes. A write passed a new policy with no doubt, which is a leak.

**Cause.** A search starts at the page of the position up to which a transaction is known to be uncommitted, and cannot read a record that begins before that page. It still took the transaction's absence for proof.
A witness that has seen a commit leaves just such a position: the record's last byte. So it took a migration that stays unfinished for half a second, a witness that is lost meanwhile, and a commit record across two pages.
By reading, 0.3.0 has it too, if a tick's position falls inside that record.

**How we knew.** By reading each way in which a transaction becomes harmless. We then showed it with a long commit record. The failed run kept no log, so it is not proved to have been this.

**Fix.** A search says from where on it has seen all records, and absence counts only from there. It starts 64 KiB early, so that this rarely costs a doubt.

**Test.** `TestASearchFindsACommitThatBeginsOnAnEarlierPage`.
