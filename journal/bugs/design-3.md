# One user's catch-up built a gigabyte of indexes over the log

**How it showed.** A user with 400 different filters fell behind an insert of 400,000 rows. The node grew by 1.2 GiB, where the insert takes 210 MiB.

**Cause.** A segment of the log kept an index for each shape of route that anyone asked for, whatever its size, and built it without a pause.

**Fix.** A segment with over 6,144 changes is not indexed. Any other keeps at most 128 indexes, and takes no more once they have 16 entries a change. A reader that lacks one goes through the commits, which pauses.

**Cost.** Each catch-up across a wide commit probes all its changes. In the case above the node grew by 319 MiB.

**Test.** `TestTheIndexesOfASegmentAreBounded`.
