# nginx logged a query's parameters while a node was down

**Found by** a tester of the operator's tools (a model).

**How it showed.** In a rolling restart, the address of each `/live` request that met the stopped node went into the error log.

**Cause and fix.** The server block inherited the error log's level. It now logs only what is critical.

**Cost.** nginx no longer says that a node refused a connection.

**Test.** `TestNginxLogsNoParameterWhileNodesAreDown`.
