# Tables that were set aside kept a node from a new history

**Found by** a model that read `member.sources()`, as a lead to a wrong answer.

**How it showed.** In the simulation, a node set its tables aside for an earlier reader's doubts. The database was then restored to 30 s before their head. The node fetched nothing, and stayed unready.

**Cause.** It takes no checkpoint from a peer that has [less than its own disk](all-fetch.md), and compared the positions although the peer had another history. After a restore the log can take for ever to get that far again.
It was a hang and no wrong answer: the comparison only rules sources out, and the node holds no tables meanwhile. It goes back to its own only if their history is the wanted one.

**Fix.** The position is kept with its history, and counts only for that one. It is forgotten if those tables fail to open.

**Cost.** None.

**Test.** `TestTablesThatWereSetAsideHoldUpNoFetchOfAnotherHistory` in the simulation. It was not run on real nodes.
