# A dead spare link kept a client from its only healthy node

**Found by** a tester (a model) of the TypeScript client.

**How it showed.** The network forgot its connections, and the client's node was killed. After 90 s it had made 34 attempts there, and none at the other.

**Cause.** The spare counted as an attempt under way, with no time limit, and a node with such an attempt always came last.

**Fix.** A spare that is taken has 1.4 to 2.8 s to answer. Four failures at one node weigh as much as an attempt that hangs at another. The case takes 4.3 s.

**Cost.** A spare on a very slow node is replaced by a handshake.

**Test.** Those of "does not bar its node" in `clients/js/test/spare.test.ts`.
