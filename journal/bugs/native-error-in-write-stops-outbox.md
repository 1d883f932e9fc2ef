# In Kotlin, one write could stop the outbox

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** A write's function threw `OutOfMemoryError` once, and nothing was sent again. By reading, so it went for a value that the store cannot give, and for a refusal that a full store cannot take, as in TypeScript.

**Cause.** The sender caught only `Exception`, and any failure of the store failed the whole step.

**Fix.** Any `Throwable` is the write's error, or the token's. A value that fails five times, in a store that otherwise works, counts as `held`. A refusal that cannot be saved holds in memory.

**Cost.** Later writes pass one that cannot be read.

**Test.** `TestNoOneWriteStopsTheOutbox`.
