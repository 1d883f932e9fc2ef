# A long cascade overflowed the stand-in's stack

**How it showed.** Deleting the head of a chain of 600,000 rows ended the process.

**Cause.** Each level of a cascade was a nested statement.

**Fix.** Actions append to the transaction's operations, and one loop works through them. That delete took 9 s on three shared cores.

**Cost.** None.

**Test.** `TestALongCascadeNeedsNoStack`.
