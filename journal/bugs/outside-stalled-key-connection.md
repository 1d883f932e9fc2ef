# One silent connection kept a withdrawn key trusted

**How it showed.** A balancer fell silent on the node's HTTP/2 connection to a healthy key server. After 71 s the new key was still refused and the old one served. Found by a tester of outside services (a model).

**Cause.** Under HTTP/2 a timeout cancels only the stream, so each retry took the same connection from the pool.

**Fix.** The key set has a transport of its own, which keeps no connection.

**Cost.** A handshake for each fetch.

**Wrong turns.** The first fix made the transport and did not use it. The failing test was blamed on reused ports, until the tester's case failed too.

**Test.** `TestNoFetchDependsOnAnEarlierConnection`.
