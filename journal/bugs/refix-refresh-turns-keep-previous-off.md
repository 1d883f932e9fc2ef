# A refresh with another claim turned `keepPrevious` off

**Found by** a tester (a model) of the fixes. It is in no release.

**Cause.** [An earlier fix](clients-keep-previous-crosses-tenants.md), whose file tells how.

**Fix.** The hooks hear when the rows are owned again.

**Test.** "keepPrevious works again…" in `clients/js/test/react.test.tsx`.
