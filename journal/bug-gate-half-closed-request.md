# A caller that closed its half got XX000

**How it showed.** `nc -N` got HTTP 500 and "context canceled" from `POST /query`. Found by a tester of the gateway (a model).

**Cause.** `net/http` cancels a request's context at the end of its input. The queue of handshakes dropped such a caller too, after 500 ms.

**Fix.** The answer goes on until it has been silent for 5 s, and then gives 57P03. The queue keeps a plain request, and any cancelled context is 57P03.

**Cost.** A caller that has really gone keeps its connection until a write fails, or for those 5 s.

**Test.** `TestACallerMayCloseItsHalfOfTheSocket`.
