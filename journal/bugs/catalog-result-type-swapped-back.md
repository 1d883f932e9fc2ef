# Fields of a result swapped names and back

**Found** by a tester. A caller got the unmasked one.

**Cause.** A function's description has a copy of its type's fields, and planning did not record the type.

**Fix.** Looking a function up records its result's whole row.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.
