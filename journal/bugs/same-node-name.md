# A node with the reader's name waited without a word

**Showed.** Two machines that keep the default `--peer` have one name. The second took the lease's holder for itself, and was never ready.

**Fix.** It logs that another node has its name, and points to `--advertise`.

**Test.** `TestANodeSaysThatAnotherHasItsName`.
