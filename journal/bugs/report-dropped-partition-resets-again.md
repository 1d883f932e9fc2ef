# A dropped partition reset its parent's readers again

**Found** by a tester. After the drop, each harmless change to the parent reset them.

**Cause.** Its link stays as a dead row. A known link was excused only while no relation had changed, since a table may visit another parent and come back.

**Fix.** The stamp lists the known rows whose objects were already dropped, and those are always excused. That covers functions, operators and collations too. A table that was only detached is not among them.

**Test.** `TestAPartitionThatWasDroppedIsDoubtedOnceButNotOneThatWasDetached`.
