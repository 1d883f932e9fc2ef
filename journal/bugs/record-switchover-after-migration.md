# A clean switchover is missed while the stream is being opened

**Found by** a tester who recorded clients under faults. Results waited for `fanlight follow`.

**Cause.** The only proof of a clean shutdown was the sender's last word, on a stream that happened to be open.

**Fix.** Nodes read the end of the old timeline from the promoted server. It must be a shutdown's checkpoint, by its checksum, and lie past every position at which a node saw the old server take writes. The record keeps that position.
The first trial lacked it, and took an earlier restart for a switchover. The answer is remembered, so a distant server need not give it within one survey.

**Cost.** A drill that is promoted during a clean stop is now followed even by nodes that did not see the stop, until the primary is back. The simulation's excuse for that grew alike.

**Tests.** `TestASwitchoverWhileNoStreamIsOpenNeedsNoCommand`, `TestAnEarlierShutdownIsNoSwitchover`, `TestAShutdownIsFoundAcrossTheStartOfAPage`.
