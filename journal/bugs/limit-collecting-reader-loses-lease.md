# A reader lost the lease during a garbage collection

**How it showed.** A tester (a model) of the limits found it. With four threads on one core and many sign-ins, the reader sent no status for 851 ms, and the lease moved with no fault.

**Cause.** Ticks came from one of Go's timers. That belongs to a processor, and the collector's marker held that processor.

**Fix.** Ticks come from a timer of the kernel's, which any processor's poll delivers. With that alone the tester's script still failed in one of two runs, so any event also runs a tick that is overdue.

**Weighed.** A longer lease, which would slow every real takeover.

**Test.** `TestTicksComeWhileAProcessorIsHeld`.
