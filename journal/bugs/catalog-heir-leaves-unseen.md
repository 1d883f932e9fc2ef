# An heir left unnoticed

**Found** by a tester. Its parent still counted its rows.

**Cause.** `NO INHERIT` from a parent without columns invalidates nothing.

**Fix.** Each tick reads the links of the parents that are not partitioned.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.
