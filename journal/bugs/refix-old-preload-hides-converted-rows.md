# An old preload hid later rows that a hook had converted

**How it showed.** With `CamelCasePlugin`, a revoked row came back. Found by a tester of the fixes (a model).

**Cause.** The fix of [saved rows and preloads](client-saved-rows-replace-preload.md) looked for the origin of rows that had lost it in their conversion.

**Fix.** Converted and patched rows take the origin of those that they are made from.

**Cost.** None.

**Test.** "an old preload does not hide…" in `clients/js/test/preloaded.test.tsx`.
