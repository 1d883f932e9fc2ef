# The address moves to a server that refuses the login, and the old one stays live

**Found by** a tester of an earlier fix, as a lead, and shown by a tester of the operator's tools. A revoked row was still live after 45 s. It is now live for 5 to 6 s.

**Cause.** The reader's regular login passed over any refusal, so that open sessions would outlast a change of password. A server that refuses does not say which it is.

**Fix.** A refusal counts like no answer, unless the stream's own server shows that it gave it. The reader begins a login and withholds the password for half a second, and must see a new process wait in that server's `pg_locks`.
A server that is out of processes asks for no password, so `53300` also passes if that server is near a limit and the name still has its IP address.

Going stale at every refusal was considered, but a full database is an everyday thing. Comparing IP addresses misses a proxy and an address that moves.

**Cost.** Results go stale after about 7 s if `pg_hba.conf` turns the reader away, or during a smart shutdown. A move from a nearly full server to one that is out of processes, behind one address, [goes unseen](address-moves-between-full-servers.md) until either has room.

**Tests.** `TestAReaderNoticesThatItsNameHasMovedToAServerThatRefusesIt`, `TestASessionTellsItsOwnServersRefusalFromAnothers`, `TestAReaderKeepsItsStreamWhileItsOwnServerRefusesLogins`.
