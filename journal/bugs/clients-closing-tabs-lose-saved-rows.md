# Tabs that closed together could leave no saved rows

**Found by** a tester (a model) of the clients.

**How it showed.** Three or four tabs in Chromium were closed at once. In 4 of 285 closings the next start, offline, showed nothing.

**Cause.** A save is two transactions: the place, which outdates earlier rows, and then the rows. One tab's later place could end up beside another's earlier rows, which reads as a save that was cut short.

**Fix.** In IndexedDB the rows' transaction writes the place again.

**Cost.** One more small entry in each save.

**Wrong guesses.** One transaction for both would do for the tabs. But if it were cut short, the earlier rows would stand, and they may hold a revoked one.

**What is left.** An application's own `store` has no such step, so several writers there can still lose the snapshot. That shows no wrong row.

**Test.** `clients/js/test/shelf.test.ts` lands two tabs' writes in each order. It failed without the fix.
