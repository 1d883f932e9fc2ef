# A view that joined an extension uncovered a table

**Found** by a tester. Its name came to mean the unmasked table.

**Cause.** Membership had no version, and moved a view between two lists that were described apart.

**Fix.** All views are described alike. Extensions and their members have a version and a probe, and a change describes everything.

**Test.** `TestAViewThatJoinsAnExtensionStaysWhatItWas`.
