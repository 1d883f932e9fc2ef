# Nodes without the log deposed a working reader

**How it showed.** A tester (a model) of partitions found it. Two of three nodes were cut off for 12 s, and got the database back before their peer. They took the lease, nobody got updates for 30 s, and everyone was reset.

**Cause.** `outnumber` counted starved nodes, and never asked whether one could read on from the slot.

**Fix.** They contest only if they are half of the roster or more, and have its history. The slot never passes what such a half has. A node can also get the lease in a stall of the database. If it is not in the roster, such a half takes it back, however few they are.

**Weighed.** Contesting anyway after a minute. That trades stale nodes, whose users move to the ready one, for everyone's reset.

**Cost.** While such a cut lasts, only the smaller side serves.

**Test.** `TestSeedsWithLinksThatHealApart`.
