# A fast shutdown can wait for a silent connection

**Open, and narrowed. Found by** a tester of the witness, who saw one wait about 9 s.

**Cause.** A shutdown waits until each sender has heard from its client, or `wal_sender_timeout` has passed, which is 10 s for a node's. The reader gives a silent witness up after 3 s, but its sender never heard that. It also kept the seat that the next witness needs.

**Fix.** Before its next login beside the stream, the reader ends the last witness's sender through an ordinary session. That costs one statement for each such login.

**Weighed.** Ending it at once would open a session while a node stands down, which a smart shutdown waits for. A shorter timeout would end the witness of a reader that is merely starved, and that costs resets.

**What remains.** A shutdown that begins before the reader has noticed. It ends the sessions that could end the sender.

**Test.** `TestTheSenderOfAWitnessThatWasLostInSilenceIsEnded`.
