# Results go stale if new connections fail while open ones work

Topic: Testing and measuring

A tester left this as a lead: after about 9 s of it, results were marked stale, though the stream and the heartbeats went on.

It is meant, and was kept. The reader logs in every 2 s, and ends its stream once its address has led to no primary for 6 s. A firewall that drops new connections looks exactly like
a name that has moved to a successor which this node cannot reach yet. The old server's rows, revoked ones too, would then stay live. A refusal is different, since [the reader's own server can show that it gave it](bugs/operator-moved-address-refuses-login.md). Silence shows nothing.

`docs/operations/cluster.md` states it, and `TestASettledReaderNoticesThatItsNameHasMoved` holds the rule for an address that leads to a standby.

## One address in `--db`

*From [the manual](../docs/operations/cluster.md), as it stood at commit fe19db2b.*

With one address in `--db`, nodes follow whichever primary answers there. The reader logs in anew every 2 s, so it notices that a name has moved while the old server runs on. If the name leads to a standby, to nothing or to a server that refuses the login, results are stale within about 15 s. The reader goes on only if its own server shows that the refusal is its own: it sees the login wait for its password there, or a server with no process to spare takes a login for replication. So keep a WAL sender free. Your tools must never lead that address back to a former primary.
