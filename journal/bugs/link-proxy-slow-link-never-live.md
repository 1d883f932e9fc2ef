# Behind a proxy, a large result on a slow link reloaded for ever

**Found by** a tester of the clients (a model).

**How it showed.** At 128 kbit/s behind the shipped nginx or HAProxy, the node closed the socket with a megabyte unsent. The resume was too old, so all began again.

**Cause.** The client's pong waited behind the result, so it said nothing. A proxy reads from the node in bursts up to 35 s apart, so the node saw no output being taken either.

**Fix and tests.** Those of [the busy worker](link-go-busy-worker-loses-changes.md): clients now speak while a pong is overdue. Earlier clients still meet it.
