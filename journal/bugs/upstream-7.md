# One session's name kept every node from reading

**How it showed.** With a session of any other role named `fanlight node x`, no node could open the log.

**Cause.** `Evict` signalled every session with that prefix, and the first that it had no right to end failed the statement.

**Fix.** It signals only its own login's sessions, unless that is a superuser. Standbys count only those too.

**Cost.** A paused reader under another login keeps the slot until `wal_sender_timeout`, which is 10 s.

**Test.** `TestAStrangerWithANodesNameStopsNoTakeover`.
