# An upgraded node trusts a catalog that 0.3.0 has stripped

**Found by** a tester of the operator's tools. The last node of 0.3.0 made a checkpoint under a new reader, and was then upgraded. It refused `sin`, which its peers served.

**Cause.** That release encodes a catalog again without the fields that it does not know, and the upgraded node used it until the next one came.

**Fix.** What decides an answer [now passes through 0.3.0](ops-upgraded-node-takes-oldest-minor.md). For the rest, such as the secret of hidden orders and the roles' memberships, the reader logs the catalog again whenever the last earlier node has gone, and not only the first time.

**Weighed.** To keep such a node unready until then would leave an upgrade of five nodes waiting at its first.

**Cost.** The reader asks once a second whether there is such a node. Until the last is upgraded, a node with a stripped catalog refuses `pg_has_role`, and orders hidden rows in its own way.

**Test.** `TestTheCatalogIsLoggedAgainOnceANodeThatCameBackHasBeenUpgraded`.
