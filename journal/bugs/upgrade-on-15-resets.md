# On PostgreSQL 15, a rolling upgrade from 0.2.0 resets a subscriber (open)

**Found by** a model that made the upgrade test assert that nobody is reset.

**How it shows.** Three nodes are stopped and upgraded in turn, under a subscriber of `count(*)` and `md5(string_agg(…))` over a plain table. From 0.2.0 on PostgreSQL 15 it got one reset `schema`, in all five runs.
From 0.2.0 on 18, and from b3c56ee2 on both, it got none in five runs each. No row was wrong.

**Cause.** Not found, and no fix was tried. The first suspect is [a name that 0.2.0 described otherwise](ops-upgrade-resets-everyone.md). Which other queries are reset is not known.

**Test.** `TestARollingUpgradeCopiesNothingFromTheDatabase`, in which that case is expected to fail.
