# A node could not restart while its key server was down

**How it showed.** Nodes that were started again while the JWKS answered 503 exited with 1, so nobody followed the log. Found by a tester (a model) of the clients.

**Cause.** Any failure of the first fetch stopped the node.

**Fix.** A node whose directory is not empty starts without keys if the server cannot be reached, answers 429 or a 5xx, or gives a body that is cut short or no key set. It follows the log, tells tokens to come back, and fetches again every 5 s.
Meanwhile it tells its peers that it is not ready, or they would advise clients to move to it.

**Cost.** A mistyped host, or a path that gives another page, no longer stops such a node. It logs the error, and is not ready unless it has a JWT secret.

**Test.** `auth`'s `TestARestartOutlastsAnOutageOfTheKeySetButNotAWrongURL` and `TestARestartOutlastsAnAnswerThatIsNoKeySet`, and `balance`'s `TestNobodyIsSentToANodeWithoutKeys`.
