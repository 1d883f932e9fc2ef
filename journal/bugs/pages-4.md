# pages-4: the dashboard showed false figures after all nodes restarted

**How it showed.** Commits/s read thousands for 12 s against a real 10, and the delay read 4 to 8 s.

**Cause.** Rates cover the last samples, which included the node's replay of its own log.

**Fix.** A node's delay and rate of commits count from its first sample in which it was ready or had subscribers.

**Cost.** Both read zero for up to one period after that.

**Test.** `status`'s `TestCatchingUpCountsInNoFigure`.
