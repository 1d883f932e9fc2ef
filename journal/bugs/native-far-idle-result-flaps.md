# In Kotlin, an idle result flapped at a round trip of 0.9 s

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** It was marked stale 30 times in 30 s, and Go's once.

**Cause and fix.** After asking for progress, the client slept until the mark. It now asks again every 500 ms, as Go does.

**Test.** `TestAFarClientAsksForProgressAgainBeforeTheMark`.
