# One hook's saved rows sent a preload's other hooks to `loading`

**Found by** a tester (a model) of the fixes. It is in no release.

**How it showed.** Online the page flashed. Offline it stayed so.

**Cause.** [An earlier fix](clients-old-preload-hides-later-rows.md) ended a preload at once for later saved rows.

**Fix.** They count as any answer, so the others have 2 s.

**Cost.** Offline, a hook without saved rows still goes to `loading` then. To let it keep the preloaded ones would show two positions on one page.

**Test.** "saved rows replace preloaded ones only if they are later" in `clients/js/test/preloaded.test.tsx`.
