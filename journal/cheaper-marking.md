# Cheaper marking

Topic: Latency and load

**Problem.** [At the peak](where-the-time-goes.md), each node marks for 1.6 s every 92 s, has no core to spare for it, and falls seconds behind.

## Leaves of indexes

Each of an index's lowest nodes had a pointer to each of its leaves. They were a tenth of the pointers that miss the cache with 3 million rows, and the peak has 10 million.
Now an arena keeps its chunks alive, and nodes hold addresses that the collector does not follow. This rebuilds [work that never landed](collector.md#what-is-marked-now).

Since then, a tree that shrinks has come to move its leaves and drop its chunks. A reader may be in a node that has left the tree, and still has the old addresses. So dropped chunks now wait
for their readers, as leaves do. The tests watch leaves through weak pointers, and five planted bugs each failed them.
