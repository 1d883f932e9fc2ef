# A heartbeat failed on a session that the server had ended as idle

**Found by** repeats on crowded cores (a model): one of about 3,000 heartbeats gave `conn closed`. An earlier run had seen `57P05` once, which had got a retry and no test. A node makes another heartbeat, but most tests of the source fail on the first.

**Causes.** The server ends a node's session after 2 s without a statement, and the pool pings one that has rested for 1 s.

- The pool counted every loan as use. Each heartbeat first borrows a session only to see what kind of server it has, and sends nothing. So a session could pass for fresh while the server's clock ran out.
- The retry looked for `57P05`. When the check of the schema is due, every 10 s, it runs first and meets that error. The driver then reports a closed connection, since it looks at that before the context which carries the check's error.

The failed run kept no log of the server, so it is an inference that these were its causes. It failed about 11 s into its stream, and forcing the second gives its very words.

**Fix.** A loan counts as use only if its socket was used, which serves every borrower. The control row's statements are also tried again if the driver sent nothing on a closed connection.

**Tests.** `TestALoanWithoutAStatementDoesNotPassForUse` and `TestAHeartbeatOutlastsASessionThatWasIdleTooLong`. Both failed before.
