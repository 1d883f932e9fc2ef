# One small JSON document filled the reader's memory

**Found by** a tester of the physical log. A `jsonb` array of 100,000 times `1e131071`, of 900 KB, was inserted and rolled back. The reader printed it from the physical log, which would take 13 GB.

**Cause.** The printers had no bound on their output, and the scribe checked a draft's size only afterwards.

**Fix.** `tuple.MaxPrinted` bounds a row at 4 MiB, and is asked at each value, element and child. Arrays are also bounded by their count, since a NULL takes one bit as stored. A row that an upsert has only tried now counts towards its draft.

**Weighed.** A budget from what is left of the draft would pass through every printer. The buffer's length already says how much has been printed, so a constant needs no parameter.

**Cost.** A transaction with a row of 4 to 16 MiB now waits for the logical stream, as larger ones did.

**Test.** `TestWhatWouldPrintLargeIsRefusedInLittleMemory` has documents, arrays of numbers, of documents and of NULLs, and 1,600 columns.
