# A caller that closed its half got XX000

**How it showed.** `nc -N` got HTTP 500 and "context canceled" from `POST /query`. Found by a tester of the gateway (a model).

**Cause.** `net/http` cancels a request's context at the end of its input. The queue of handshakes dropped such a caller too, after 500 ms.

**Fix.** The answer to `POST /query` may take 5 s more, and then gives 57P03. The queue keeps a plain request, and any cancelled context is 57P03.

**Cost.** A caller that has really gone keeps its connection until it is answered, or for those 5 s. [Streams do not linger](refix-closed-streams-hold-quota.md).

**Test.** `TestACallerMayCloseItsHalfOfTheSocket`.
