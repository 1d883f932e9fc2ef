# Any login could have all tables copied

**Found by** a tester of the physical log. A login sent 300 KB with the heartbeats' prefix in a savepoint, rolled that back, and committed. The two logs then differed, and everyone was reset.

**Cause.** PostgreSQL sends a message early under the top transaction's ID, so the savepoint's rollback did not take it back, and the commit made an entry. The scribe rightly made none, and neither would a reader of whole commits.

**Fix.** If nothing but such a message would make an entry of a transaction that was sent early, and it lacks the cluster's seal, the stream is read again with whole commits. That is the way of every other doubt about what was sent early.
Only the first 256 bytes of such a message are kept.

**Weighed.** A limit on the message's length is not enough: a short one is sent early beside a large one with another prefix. Ignoring all messages without the seal would make readers with different secrets, and those of earlier releases, disagree on which commits make entries.
The cluster's own heartbeats are sent early now and then, when a large transaction cannot be, and must not cost a new stream.

**Cost.** Such a transaction costs a short pause, at most once a minute.

**Test.** `TestAMessageLikeAHeartbeatThatWasRolledBackMakesNoEntry`.
