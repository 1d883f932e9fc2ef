# Output filled a node's memory

**Found by** a review of 5b3f869, by models.

**How it showed.** Six streams of a 14 MiB result grew a node by 1,375 MiB. 38 connections, each due 1,000 resets of one window, grew it by 2.5 GiB.

**Cause.** A stream kept a copy of its result and built each event whole, and nothing counted either. Each reset had its own list of the window's rows, which the backlog left out.

**Fix.** Streams share a budget for their requests, input and rows, and events are written row by row. Subscriptions to one window share one snapshot, which a step holds and counts once. 60 streams now grow a node by 561 MiB, and 100 such connections by 228 MiB.

Input counts for four times its bytes, and the decoder asks for the room of each row's cells before it makes them. Without that, a result of mostly empty cells took six times what it counted for. Guessing the cells from small bytes refused 14 MB of tabs.

**Cost.** A stream that does not fit into 256 MiB with the others ends with 53000.

**Stale marks** of a stream that is read slowly come late, and no node can change that. They follow the results that already lie in the caller's own buffers, and server-sent events have no way to pass those. A paused node cannot send a mark either, and a caller such as curl makes none. The client libraries judge by their own clocks.

So each event now has `fresh_until`, and the caller judges too. An age would not do, since nobody knows how long an event lay in a buffer. The price is a clock that agrees with the node's, which a stream with no way back cannot avoid.
A step comes before the progress record that proves it, so its event has the time of the batch before. In a quiet stream that runs out before the next record, so a `progress` follows at the same position. That is up to one more short event for each batch.
`watch --json` has no such time: it is the client itself, and marks before it prints.

**Test.** `e2e`'s `TestAnEventThatIsReadLateIsMarkedStale`; `watch`'s `TestARemoteReaderHearsEachNewTimeOfFreshness`; `node`'s `TestStreamsShareOneBoundOnMemory` and `TestAStreamIsChargedForItsCellsAsTheyAreDecoded`; `e2e`'s `TestAStreamCarriesTheLargestResultWhateverItsBytes`; `watch`'s `TestALargeEventIsWrittenInPieces`; `gateway`'s `TestResetsOfOneWindowAreHeldOnceAndCongestTheNode`.
