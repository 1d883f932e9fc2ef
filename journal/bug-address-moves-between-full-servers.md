# An address that moves from a nearly full server to a full one goes unseen

**Open. Found** by reading, as what [the fix for a moved address](bug-operator-moved-address-refuses-login.md) left.

**How it shows.** An IP address or a proxy moves to a new primary that has no process to spare. The old one runs on, at three quarters or more of a limit on connections. Its results stay live until either has room, with rows that the new one has revoked.

**Cause.** A server with no process to spare gives `53300` before it asks for a password, and does not say which it is. The reader takes that for its own server's refusal if that server is nearly full and the name still has its IP address.

**Considered.** Ending the stream at each such refusal would close the gap, but a full database is an everyday thing, and nodes then rarely win a login. A count that was only too low [left everyone stale](bug-refix-busy-server-taken-for-another.md) for 30 s and more.
Wanting the server to be quite full would do the same, since sessions come and go between the refusal and the count.

**Test.** The end of `TestAServerThatIsFullOfLoginsOwnsItsRefusal`, as a known bug.
