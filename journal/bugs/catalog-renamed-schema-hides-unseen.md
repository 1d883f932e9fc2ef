# A schema that was briefly on the path went unnoticed

**Found** by a tester. Its sequence hid a table meanwhile.

**Cause.** Sequences and indexes did not count their schema's version.

**Fix.** One that has a table's or a view's name counts as that name, with its schema's version.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.
