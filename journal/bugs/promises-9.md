# Lost nodes made the database keep log for 30 s

**How it showed.** A review of 5b3f869, by models, killed one node of two, and the slot stood still for 30 s. After the first fix, a power cut still did that.

**Cause.** Changing the roster took a majority of it, so that a reader that is cut off could not go on alone. Dead and silent nodes counted against that majority.

**Fix.** A node whose port is closed, or that reports a stalled disk or a backlog, has no seat in that vote. For silent ones the database decides. A majority that
is only cut off from the reader takes the lease within 1.5 s. So a reader that has kept it for 5 s knows that the others are no majority, or cannot reach the database
either. Those 5 s start again while its own heartbeats fail, and follow the 10 s that a takeover may wait after a large transaction. 30 s remains the bound.

**Cost.** A reader now goes on alone after an absence of 5 to 30 s too. If it is then lost or cut off before the others have caught up, they wait for it for up to 30 s, and then
copy the tables again, with a reset. P4 allows that, and P8 allows no held log.

**Test.** `TestTheSlotWaitsForNoNodeThatIsKnownToBeOfNoUse`, `TestTheSlotWaitsForNoSilentHalf` and `TestAReaderThatIsCutOffLeavesTheLogToALateMajority`.
`TestAMinorityCarriesOnAlone` asserted the 30 s, and now asserts the 5. The simulation's `checkDesertion` allows a roster of one only if each other node is known to be of no use,
or is seconds behind while the lease has been beating for as long. It still finds the planted bug "a reader that is cut off shrinks the roster", and faults that lose no disk
must still cost no new copy.
