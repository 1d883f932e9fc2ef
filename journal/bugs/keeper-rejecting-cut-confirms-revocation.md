# `revoke` succeeded behind a firewall that rejects

**Found by** a tester of operations (a model).

**How it showed.** One cut parted two nodes from the reader and the database, with `REJECT`. The command succeeded on those two, and the reader served the user for as long as the cut lasted.

**Cause.** Without the database, a node counted as stopped if its port had just refused a connection. A firewall refuses alike.

**Fix.** Without the database, every node that the roster or a peer knows must have the entry, or be heard to have reached no database.

**Weighed.** Excusing a node that has said goodbye. It can start again on the other side of the cut, which was most of [another bug](revoked-while-database-down.md).

**Cost.** The command fails while the database and a node are both down. The change is still in force on the nodes that it names, and spreads.

**Test.** `TestACommandSucceedsOnlyIfNoNodeCanServeWithoutIt`. Its case of a dead node beside a dead database had wanted the wrong success.
