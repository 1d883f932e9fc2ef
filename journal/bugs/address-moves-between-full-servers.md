# An address that moves from a nearly full server to a full one goes unseen

**Found** by reading, as what [the fix for a moved address](operator-moved-address-refuses-login.md) left.

**How it showed.** An IP address or a proxy moved to a new primary that had no process to spare. The old one ran on, at three quarters or more of a limit on connections. Its results stayed live until either had room, with rows that the new one had revoked.

**Cause.** A server with no process to spare gives `53300` before it asks for a password, and does not say which it is. The reader guessed that it was its own server if that was nearly full.

**Fix.** The guess is gone. WAL senders have processes of their own, outside `max_connections`. So the reader logs in for replication, and asks that session which server it is on. If that is refused too, 40 times in 2 s, the refusal counts as another server's, and results go stale.

**Wrong guess.** The first author saw only two ways: to end the stream at each such refusal, though [a full database is an everyday thing](refix-busy-server-taken-for-another.md), or to count sessions better.

**Cost.** One short replication connection every 2 s while the server is full, in place of the ordinary one. Results go stale if it has no sender to spare either, or if the nodes' password is changed while it is full.

**Test.** `TestAServerThatIsFullOfLoginsOwnsItsRefusal`.
