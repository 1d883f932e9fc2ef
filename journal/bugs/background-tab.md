# A background tab showed rows a minute old as live

**How it showed.** After five minutes in a hidden tab of Chromium, `useLiveQuery` stood still for 61 s, marked `live`. With its node paused, listeners heard `stale` up to 31 s late. Found by a tester (a model) of the clients.

**Cause.** A browser wakes a hidden page's chained timers, each set by the last one's callback, once a minute. The hooks published from such a chain, and staleness, pings and attempts ran on others.

**Fix.** In a hidden page every timer's callback runs in a message's task, which ends the chain. Hooks there publish as a step arrives, at most four times a second. A render also asks the clock, since after a sleep it can come before the timer.

**Cost.** Such a page's timers still run once a second, which no page can change. The compiler now leaves out declarations of fields, to keep the client under 15 kB.

**Tests.** `clients/js/test/time.test.ts`, and "a hidden page shows a step without waiting for a timer" in `react.test.tsx`.
