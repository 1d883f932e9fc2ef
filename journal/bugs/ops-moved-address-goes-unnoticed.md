# The database's address moves, and the old server stays live

**Found by** a tester of the operator's tools. A revoked row was still live after 20 s.

**Cause.** Only a login notices another server, and a settled reader made none.

**Fix.** The reader logs in every 2 s, within its four places, also at a listed host. Another server ends the stream at once, and a standby or nothing does after 6 s.
A lifetime for sessions was considered, but they must outlast a change of password. For the same reason a refused login was taken to prove nothing, which [left a gap](operator-moved-address-refuses-login.md).

**Cost.** That login. A name that cannot be resolved for 6 s now makes results stale.

**Test.** `TestASettledReaderNoticesThatItsNameHasMoved`.
