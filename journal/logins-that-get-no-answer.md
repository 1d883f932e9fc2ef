# Results go stale if new connections fail while open ones work

Topic: Testing and measuring

A tester left this as a lead: after about 9 s of it, results were marked stale, though the stream and the heartbeats went on.

It is meant, and was kept. The reader logs in every 2 s, and ends its stream once its address has led to no primary for 6 s. A firewall that drops new connections looks exactly like
a name that has moved to a successor which this node cannot reach yet. The old server's rows, revoked ones too, would then stay live. A refusal is different, since [the reader's own server can show that it gave it](bugs/operator-moved-address-refuses-login.md). Silence shows nothing.

`docs/operations/cluster.md` states it, and `TestASettledReaderNoticesThatItsNameHasMoved` holds the rule for an address that leads to a standby.
