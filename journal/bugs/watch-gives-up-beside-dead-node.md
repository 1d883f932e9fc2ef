# `watch` gave up on a slow node because another was dead

**Found by** a tester (a model) of the clients, as a lead.

**How it showed.** With one URL that hung up and one that had yet to answer, it ended with `08001` after about 5 s.

**Cause.** Any failure after that time ended it.

**Fix.** It ends only once each URL has failed.

**Cost.** A URL that stays silent takes 45 s to fail, as it does alone.

**Test.** `TestASlowNodeIsAwaitedBesideADeadOne`.
