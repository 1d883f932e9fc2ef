# A hidden page's listeners hear of a stale mark late

**How it showed.** A model's audit of the docs found that this limit falls short of P5, by which a result that is more than 2 s behind is marked stale.
If the node goes silent while a page is hidden, listeners can hear of it after 3 s. Reading `result` gives the right state at once, since that asks the clock.

**Cause.** A silent node sends nothing, so only a timer can announce the mark, and a browser wakes a hidden page's timers once a second.
[An earlier fix](background-tab.md) cut the delay from up to a minute.

**Wrong guess.** This stayed open on the belief that a page cannot have a punctual timer without a worker.

| option | why not, or why |
|---|---|
| Mark a second early in a hidden page | An idle result is up to 1.2 s old, so it would turn stale every second. Kept as the fallback. |
| A worker | It needs a script that the application serves, or a `blob:` address, which a content security policy may forbid. |
| `AbortSignal.timeout` | Held back too, and worse: see below. |
| The timeout of `Atomics.waitAsync` | Chosen. A shared `WebAssembly.Memory` gives the buffer on a page that is not isolated, and compiles nothing, so `default-src 'self'` allows it. |

How late a timer of 300 ms was in a background tab of Chromium 156, set at a WebSocket's message every 730 ms for 400 s:

| timer | median | worst |
|---|---|---|
| `setTimeout` | 500 ms | 1.4 s |
| `AbortSignal.timeout` | 580 ms | 48 s |
| `Atomics.waitAsync` | 0 ms | 4 ms |

**Fix.** In a hidden page every timer of up to 2 s also waits on memory, and the first of the two runs the callback. That also makes hooks, pings and failovers punctual.
The mark's timer is set anew when the page is hidden, offline too. Hooks publish a mark at once, without their rest between renders.

With the real client in a background tab, six pauses of its node were each heard 1.1 to 1.6 s after they began. There was no needless mark in 15 s before them.

**Cost.** 64 KiB of memory once a page has been hidden, and a few wake-ups a second. A browser without `waitAsync` gets the fallback's needless marks. Only Chromium was measured, and no standard says that the wait is never held back. A frozen page runs nothing, and is marked before its next event.

**Test.** "a hidden page's listeners hear of a mark within 2 s" in `clients/js/test/freshness.test.ts`, with and without `waitAsync`.
