# A query that took over a minute to send never loaded

**Found by** a tester of the clients (a model).

**How it showed.** 300 kB of parameters went over an uplink of 32 kbit/s. The node closed each connection after 60 s, and the client began again.

**Cause.** One deadline covered a whole request. Only a resume moved it on as bytes arrived.

**Fix.** When a signed-in client's deadline passes amid a request, it gets another 60 s if 16 KiB have come since the last one. Its token's expiry still ends the wait.

**Weighed.** To move the deadline at each read, as a resume does, would cost every request a lock. It would also let one byte a minute hold a megabyte of the node's memory for good.

**Cost.** The largest request can hold its memory for about an hour, on its sender's account. An uplink of under about 2 kbit/s is still cut off.

**Test.** `TestARequestOutlastsItsDeadlineOnlyWhileItArrivesSteadily`.
