# A long transfer of a checkpoint started again without end

**Found** by a reading of the journal. 

**Cause.** The log that had to follow it was trimmed meanwhile.

**Fix.** While a peer takes a checkpoint and then that log, the log may grow to half of its bound and the checkpoint's size. A link that brings the checkpoint more slowly than so much is written could never catch up.

**Cost.** That much disk, within the two checkpoints that a node is to have room for.

**Test.** `TestTheLogOutlastsSendingACheckpointThatIsLargerThanIt`.

## A connection that breaks

The receiver threw away all that had come, so a link that broke more often than a transfer lasts never brought one.

**Fix.** It keeps the sorted files that are whole, and names them in its next request. A name has an id that the sender draws when it opens its image, under which a file never changes.
A failed fetch has the next peer tried, so the files of the sender that got furthest stay until another has passed it.

**Cost.** Up to one more checkpoint of disk meanwhile. A restart of either node starts again, as does a file that the sender has merged away. A connection must last for one file, of up to 64 MiB.

**Rejected.** Naming files by a hash would survive restarts. But the sender would read for minutes with nothing to send, and be taken for silent.

**Test.** `TestACheckpointArrivesOverConnectionsThatAllBreak`.
