# First results passed the node's limit on unsent output

**How it showed.** 320 users on slow links each opened 11 MiB and left it. The backlog reached 3.5 GiB under a limit of 1.

**Cause.** The limit was asked only at a connection's next step, and these had none.

**Fix.** From three quarters of the limit on, a result of over 128 KiB is refused with a time to retry, and a connection that is due such a reset is sent away. Small results go on, and no reader is cut for it.

**Cost.** A refused result has been computed in vain.

**Test.** `engine`'s `TestACongestedNodeStartsOnlySmallResults`; `gateway`'s `TestResetsOfOneWindowAreHeldOnceAndCongestTheNode`.
