# A hidden page's listeners hear of a stale mark late

**How it showed.** A model's audit of the docs found that this limit falls short of P5, by which a result that is more than 2 s behind is marked stale.
If the node goes silent while a page is hidden, listeners can hear of it after 3 s. Reading `result` gives the right state at once, since that asks the clock.

**Cause.** A silent node sends nothing, so only a timer can announce the mark, and a browser wakes a hidden page's timers once a second.
[An earlier fix](bug-background-tab.md) cut the delay from up to a minute.

**Open.** A page cannot make its timers punctual. There are two ways around them, and neither was built:

- Marking at 1 s in a hidden page would call results stale that are within the promise, again and again on a slow link.
- A worker has timers of its own, but needs a script that the application serves, or a `blob:` address, which a content security policy may forbid.

**Test.** "known bug hidden-stale" in `clients/js/test/freshness.test.ts` is expected to fail.
