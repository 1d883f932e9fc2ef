# An endless list stayed failed after a label was renamed

**Found by** a tester (a model) of the clients.

**How it showed.** A scrolled list was ordered by an enum. If it was hidden, or waited for `loadMore`, when a label was renamed, it ended with `22P02` for good.

**Cause.** [The earlier fix](clients-pages-keep-cuts-of-old-order.md) dropped cuts only if their layout had once worked, and showing a list or loading more makes a new layout.

**Fix.** A bad cut fails the page before it too, whose rows the list has already shown. So any such error of a closed page starts the list again, once until other cuts have worked.

**Cost.** If a page's query can never take its cuts, the error shows at the second `loadMore` in place of the first.

**Test.** "a list starts again if a cut stops being a value…" in `clients/js/test/pages.test.ts`. Two of its three cases failed without the fix.
