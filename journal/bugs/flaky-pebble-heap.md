# A test of memory failed in half of all runs

**Found by** a full run of the suite.

**How it showed.** `TestAReadHoldsLittleOfWhatItPasses` saw the heap grow by 8 MiB more than the read had told of. It had passed the run before.

**Cause.** Under the race detector, Pebble tosses a coin in each process for whether its cache is on Go's heap. Three of eight processes failed so.

**Fix.** The three tests that weigh the heap beside an image are built without the detector, with the same bounds. All of twelve runs passed, on busy cores.

**Wrong turns.** The order of its cases, and merges in the background, were suspected first.

**Test.** `weigh_test.go` in `internal/tables/store`, which CI runs in the quick suite.
