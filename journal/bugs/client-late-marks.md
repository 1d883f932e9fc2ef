# The TypeScript client told of stale results late

**How it showed.** A tester (a model) saw marks after up to 2.67 s in another site's frame that was out of sight. Two more ways were found by reading.

**Cause.** A browser holds such a frame's timers back, though its page is not hidden. All listeners of a subscription got the state from before the first was called. And after a listener that was slow over `live`, the next step came before the mark.

**Fix.** Every frame keeps time as a hidden page does. Each listener reads the result anew, and the clock is asked again after `live`.

**Cost.** 64 KiB in a frame. Without `Atomics.waitAsync`, one that is out of sight can still be a second late.

**Test.** Those of slow listeners in `clients/js/test/freshness.test.ts`, and that of a frame in `time.test.ts`.
