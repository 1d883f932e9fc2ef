# A takeover made every other node erase its tables

**Showed.** A reader came back with a shorter log across a migration, and all other nodes dropped their copies to fetch its checkpoint. Had it died then, everyone would have been reset.

**Cause.** `replica.Receive` erased the old copy first, and a node that had set out to fetch had no way back.

**Fix.** The checkpoint arrives under another name, and replaces the old copy only when it is whole. A node that finds no peer with the tables opens its own again, and the reader waits for such nodes before it starts a new history.

**Cost.** The old log and checkpoint stay on disk during a fetch, within the room that the guide asks for.

**Test.** `TestNodesGoBackToTheirTablesIfAFetchFails`.
