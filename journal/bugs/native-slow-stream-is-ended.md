# A slow caller of `/live` was ended as idle

**Found by** a tester of HTTP and the Kotlin and Go clients (a model).

**How it showed.** A caller read 12 MB at 800 kbit/s with no pause. After 70 s a healthy node ended its stream with `57P03`.

**Cause.** A node serves a stream through a Go client of its own, whose goroutine writes to the caller, and so sent no ping meanwhile.

**Fix and test.** Those of [the busy worker](link-go-busy-worker-loses-changes.md), which had the same cause. The tester's script then got all 64 commits after a first event of 130 s.
