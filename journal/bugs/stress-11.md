# Nodes kept dying in a log whose table was gone

**Showed.** After tables had outgrown memory and were dropped, each start replayed the log up to the same point and was killed. Only emptying every directory helped.

**Fix.** A start that has yet to get through the node's own log leaves strikes in the file `strikes`: one when it takes 256 MiB, and two when it takes half of the memory limit. At six, the node logs why and starts without its copy. It keeps doing so until it has caught up once, or two nodes would hand the same log back and forth. When no node has a copy, the tables are copied again. Getting through the log, or a clean stop, clears the count.

**What failed.** Counting every start. Three quick kills of a single node, with memory to spare, then cost the history.

**Cost.** A process cannot tell why it was killed. A large node that is killed six times in a row while it loads, or three times with half of its memory in use, takes a peer's checkpoint. If it is the only one, subscribers are reset.

**Test.** `TestANodeThatKeepsDyingInItsLogGivesItUp`.
