# A second sequence of one name went unnoticed

**Found** by a tester. The table that it hides was still served.

**Cause.** Other relations were described again only if a bare name came or went.

**Fix.** They are after any change to a relation, which each such migration pays for.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.
