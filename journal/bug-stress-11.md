# Nodes kept dying in a log whose table was gone

**Showed.** After tables had outgrown memory and were dropped, each start replayed the log up to the same point and was killed. Only emptying every directory helped.

**Fix.** The file `starts` counts the starts that did not get through the node's own log. After three, the node logs why and starts without its copy. It keeps doing so until it has caught up once, or two nodes would hand the same log back and forth. When no node has a copy, the tables are copied again. A clean stop does not count.

**Cost.** A node that is killed three times in a row while it loads takes a peer's checkpoint. If it is the only one, subscribers are reset.

**Test.** `TestANodeThatKeepsDyingInItsLogGivesItUp`.
