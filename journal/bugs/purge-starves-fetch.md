# Regular truncations kept a new node from joining

**Found by** a model, from reading, and then reproduced.

**How it showed.** With `--history 500ms`, a table replaced ten times a second, and a checkpoint that took 3 s to arrive, a new node fetched 30 checkpoints in 90 s
and never became ready. The default needs a fetch of about a minute, and a `TRUNCATE`, rewrite or `DROP` about as often.

**Cause.** A node deletes its log up to such a commit `--history` later, so that the rows leave the disk. It did so even if it had just sent an older
checkpoint. The peer then found no log to follow that, and fetched again.

**Fix.** That deletion spares the log after a checkpoint that is being sent, and after any position that is being read from the disk, until 15 to 30 s after the last
progress. A peer that stalls therefore holds nothing back for longer. `--max-log-mib` still bounds the log.

**Cost.** A dropped table's rows can stay in the log for that much longer while a node catches up.

**Test.** `TestANodeJoinsWhileTablesAreRemovedAgainAndAgain`, and `TestADemandForTheLogLapses` for the bound.
