# pages-2: Start finished a job

**How it showed.** With all nodes stopped, pressing Start twice on a card made the job `done`.

**Cause.** The backend advanced a job from whatever status it had.

**Fix.** The page sends the status that it showed, and the update requires it.

**Cost.** Nothing.

**Test.** `TestDemoInABrowser`.
