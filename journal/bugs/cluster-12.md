# The simulation failed about one seed in 200

**Showed.** `checkLogSize` found 16 to 24 KB of log under a bound of 8 KB, as in `TestSeedsWithDoubts`.

**Cause.** The check was wrong. It allowed twice the bound, and nothing for the size of a batch, which may be that of the whole bound there.

**Fix.** It asserts what the code enforces: the bound, half of it unsynced, a sixteenth for a segment, and three of the largest batch so far. Those are the huge one that does not count, the last one admitted, and the last of the oldest segment. That is stricter than before wherever batches are under a seventh of the bound.
