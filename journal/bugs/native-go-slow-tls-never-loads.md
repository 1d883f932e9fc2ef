# In Go, a result never loaded over slow TLS

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** At 32 kbit/s, 175 kB had not come after 150 s and 40 connections.

**Cause.** TLS gives no byte until a record of up to 16 KiB is whole, so the node seemed silent.

**Fix.** Arrivals are noted below TLS. That needs no longer patience, so a silent node is left as soon as before. It costs a reading of the clock for each read.

**Test.** `TestANodeIsNotSilentWhileARecordOfTLSIsArriving`.
