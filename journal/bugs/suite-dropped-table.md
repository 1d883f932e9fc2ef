# A test looked for four digits that can occur by chance

**Found by** a full run of the suite.

**How it showed.** `TestTheRowsOfADroppedTableLeaveTheDisk` waited in vain for the last file with `4111` to go.

**Cause.** Those digits can occur in a file's other contents. This was read, and the failure was not repeated.

**Fix.** The rows are marked with `q~Z^`, which no number, name or base64 contains. The test still first demands to find the mark on the disk.
