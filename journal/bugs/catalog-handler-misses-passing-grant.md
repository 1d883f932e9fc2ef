# A handler missed a brief grant

**Found** by a tester. A banned post was sent.

**Cause.** Tables that are not followed were never doubted, but a handler turns their error into a value.

**Fix.** They are doubted like others.

**Test.** A case of `TestAQueryIsDoubtedWhateverCatalogItsAnswerChangedIn`.

**Left.** Dead rows are searched only under names that exist, so by our reading a handler can still miss a table that came and went.
