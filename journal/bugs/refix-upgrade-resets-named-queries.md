# An upgrade reset the subscribers of named queries

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](clients-respaced-named-query-resets.md), whose file tells how.

**Fix.** A cursor that binds the present spelling is taken and renewed.

**Test.** `TestACursorOfANamedQueryOutlivesItsSpelling`.
