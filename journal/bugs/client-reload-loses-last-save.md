# The last save before a reload was never written

**How it showed.** In Chromium, an offline start showed a row that the page had seen revoked. Found by a tester of the clients (a model).

**Cause.** The save first read the era, and a page that is being left gets no answer.

**Fix.** The era has a copy in `localStorage`. If that matches, the write is made and committed within the event. The era itself is checked afterwards, if the page lives.

**Cost.** One key in `localStorage`. Without that, and in an application's own store that is idle, a last save goes by the [notices of sign-outs](pages-sign-out-leaves-other-tab.md) instead. At first it waited for the read there, and could still be lost.

**Wrong turns.** Committing every transaction at once cut large reads short in Chromium. The browser test with 4,400 rows caught it.

**Test.** "the last save waits for no read…" in `clients/js/test/offline-store.test.ts`.
