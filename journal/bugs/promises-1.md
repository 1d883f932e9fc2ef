# A node that was short of CPU ended a cheap query for good

**How it showed.** With a twentieth of a core, a step of 0.3 s ended with `54000` and no time to retry.

**Cause.** The meter counted the wall clock.

**Fix.** A gap of over 2 ms between two looks at the clock counts only as far as the thread's CPU time has moved, or the process's if the goroutine has changed threads. The wall clock can only refuse, with `53000`, after twelve times the limit. Locking the thread would be exact, but the meter has no end at which to unlock it.

**Cost.** Four system calls for each millisecond of long work. macOS has only the process's time here.

**Test.** `TestMeterCountsOnlyTimeOnACore`, `TestMeterLetsAThreadSleep`.
