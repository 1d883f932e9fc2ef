# An update of wide rows among narrow ones killed a node

**Found by** a tester of the operator's tools, a model. One update of 2,000 cold rows of 500 kB ran a node of 1 GiB out of memory, and again at each start.

**Cause.** A commit was priced by its table's mean row, and the log leaves out large values that did not change. So no rewrite was chosen, and all rows were fetched.

**Fix.** The fetch itself counts the bytes that it reads. Once they pass the bound on replaced rows, or half of it for updates, it drops them and the table is rewritten on the disk.
Whole commits, slices and new keys all pass through that. The estimate also counts the old rows that the log does carry, as for a table without a key. That part has no test.

**Cost.** Those reads are lost, and the rewrite takes as long as the table is large. The tester's script now passes with a peak of 360 MiB, in one run.

**Test.** `TestChangesToRowsThatProveWideBringNoneIntoMemory`. Its updates, replay and slices fail without the fix. Its deletes and new key pass either way.
