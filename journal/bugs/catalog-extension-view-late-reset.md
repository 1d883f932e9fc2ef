# A view that joined an extension was reset later

**Found** by a tester. An unrelated function brought the reset.

**Cause.** That of [extension-view-uncovers-table](catalog-extension-view-uncovers-table.md).

**Fix.** The same. Nobody is reset.

**Test.** `TestAViewThatJoinsAnExtensionStaysWhatItWas`.
