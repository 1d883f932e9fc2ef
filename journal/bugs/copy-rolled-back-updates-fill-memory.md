# Updates that were rolled back filled a node

**Found by** a tester of the tables (a model), on real nodes.

**How it showed.** Updates of 8 MB were rolled back about once a second. A node of 800 MiB died after 60 to 80 of them.

**Cause.** A guess is written into its table's slabs. If no commit uses it, it stays as long as a replaced row, but the history did not count it.

**Fix.** Taking a guess back counts its bytes, and the next commit carries them as replaced rows. Freeing them once the present readers have left would keep the history longer, but pins name positions and not moments.

**Cost.** Many large rollbacks shorten the history, as the same commits would.

**Test.** `TestUpdatesThatAreRolledBackStayWithinTheBoundOnReplacedRows`.
