# pages-1: Assign took another job than the one aimed at

**How it showed.** In the demo, a click after the pointer had rested for 1.6 s, a second click, or one just after the row was taken, assigned the next job.

**Cause.** The list was held still under the pointer, but the hold ended by a timer and when the row went. While it lasted, new jobs stayed away from a page that said Live.

**Fix.** The hold is gone. A click does nothing, and says so, on a row that came to its place in the last 0.8 s or while the pointer rested. The notice no longer shrinks when it expires.

**Cost.** Amid traffic, a click must sometimes be repeated.

**Test.** `TestDemoInABrowser`.
