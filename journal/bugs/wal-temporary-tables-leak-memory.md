# Each temporary table stayed in the reader's memory

**Found by** a tester of the physical log: about 150 bytes for each commit that writes a catalog, with `synchronized_standby_slots` set.

**Cause.** The scribe keeps such commits until a description has seen them. None is made while the sender waits for standbys, or while a transaction from before the scribe is open.

**Fix.** The question that the scribe asks each second now brings a snapshot, and whatever that sees is forgotten. Any later description sees it too. The descriptions that were made only to forget are gone.

**Weighed.** The oldest running ID alone would stand still beside a forgotten prepared transaction.

**Tests.** `TestAScribeWithoutADescriptionForgetsChanges`. `TestAScribeTakesOnlyWhatADescriptionHasHeldFor` now mixes in such snapshots.
