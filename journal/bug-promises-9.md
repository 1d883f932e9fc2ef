# One dead node of two made the database keep log for 30 s

**Cause.** Changing the roster takes a majority of it, so that a reader that is cut off cannot go on alone. A node that was known to be dead counted against that majority.

**Fix.** A node whose port is closed, or that reports a stalled disk or a backlog, has no seat in that vote. It leaves the roster when it is 5 s behind, like any other.

**Cost.** If the remaining node then loses its disk, subscribers are reset.

**Still open.** Nodes that are silent are waited for, for 30 s, if they are half of the roster or more. A reader cannot tell their power cut from being cut off itself. If it let the slot go and was then lost, the others could not continue the history. The simulation rejects such a reader, as the planted bug "a reader that is cut off shrinks the roster". `TestTheSlotWaitsForNoSilentHalf` is expected to fail.

**Test.** `TestTheSlotWaitsForNoNodeThatIsKnownToBeOfNoUse`. The simulation's `checkConfirm` forbade any roster of one. It now allows one only if every other node of the last roster had such a reason, and `checkDesertion` requires that to be the reader's own latest news of each.
