# The setup warns of a fault that nodes cannot cause

**Found by** a tester who read PostgreSQL's fix, 46024c573bc, and made its race certain by pausing a committer.

**How it showed.** Below 15.20, 16.16, 17.12 and 18.7 the setup warned that a new slot's snapshot can mark committed rows as rolled back. With `psql` reading at that snapshot, a commit was lost on three releases. With a node, none was.

**Cause.** The warning came from the release notes. `copier.awaitVisible`, which was written for synchronous standbys, already makes the wait that PostgreSQL added.

**Fix.** The warning is gone, and that function says what else rests on it.
