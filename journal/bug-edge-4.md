# Output filled a node's memory

**How it showed.** Six streams of a 14 MiB result grew a node by 1,375 MiB. 38 connections, each due 1,000 resets of one window, grew it by 2.5 GiB.

**Cause.** A stream kept a copy of its result and built each event whole, and nothing counted either. Each reset had its own list of the window's rows, which the backlog left out.

**Fix.** Streams share a budget for their requests, input and rows, and events are written row by row. Subscriptions to one window share one snapshot, which a step holds and counts once. 60 streams now grow a node by 561 MiB, and 100 such connections by 228 MiB.

**Cost.** A stream that does not fit into 256 MiB with the others ends with 53000.

**What remains.** A stream's rows are counted exactly only once they are decoded. Until then they count for four times their bytes, which is too little for a result of mostly empty cells.

**Test.** `node`'s `TestStreamsShareOneBoundOnMemory`; `watch`'s `TestALargeEventIsWrittenInPieces`; `gateway`'s `TestResetsOfOneWindowAreHeldOnceAndCongestTheNode`.

`node`'s `TestAStreamIsChargedForEmptyCellsBeforeTheyAreDecoded` shows what remains, and is expected to fail.
