# A stale vouched cell was charged to its user

**Found by** a tester of live windows (a model), on real nodes.

**How it showed.** A user's expression made 10 MB of a hidden note if its amount passed a guess, inside a `min` whose result stayed the same. The user's next query then met `54000` sooner.

**Cause, fix and tests** are those of [share-voucher-outlives-its-parent](share-voucher-outlives-its-parent.md). The expression no longer runs on such a note, so nothing is made of it.
