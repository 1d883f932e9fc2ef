# A handler missed a brief grant

**Found** by a tester. A banned post was sent.

**Cause.** Tables that are not followed were never doubted, but a handler turns their error into a value.

**Fix.** They are doubted like others.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.

**Later.** A handler also missed [a table that came and went](catalog-handler-misses-passing-table.md).
