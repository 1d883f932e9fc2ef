# A proxy's 404 for the key server stopped a restart

**Found by** a tester who read the code against the specifications (a model).

**How it showed.** Some proxies answer 404 for a service with no running backend. A node that restarted then exited, so other issuers' users lost it too.

**Cause.** Only 5xx and 429 counted as an outage, so that a wrong URL would stop a start.

**Fix.** A node that has run before treats every failed fetch alike. Remembering the URLs that have worked would keep the old guard too, but it needs one more file in the directory, for a slip that shows anyway.

**Cost.** A URL that is mistyped at a restart no longer stops the node. The log and `status` name it, and a node with no other keys is not ready.

**Test.** `TestARestartOutlastsAnOutageOfTheKeySet`.
