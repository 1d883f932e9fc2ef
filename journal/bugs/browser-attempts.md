# A browser stayed stale for 48 s behind a balancer

**How it showed.** With one of three nodes paused behind nginx, Chromium's next attempt went to that node, and the client was live again only after 48 s. Under Node.js it took 4 s. Found by a tester (a model) of the clients.

**Cause.** RFC 6455 lets a browser open one WebSocket to an address at a time. So every further attempt waited for the first one's limit of 45 s.

**Fix.** In a browser with one URL, that limit starts at 3 s, or 9 s for a client that has never been served. It doubles for each attempt that is under way or has run out.

**Cost.** In a storm, such a client gives up its place in a node's queue a few times before it keeps one.

**Test.** In `clients/js/test/connection.test.ts`, "in a browser, an attempt with no answer makes way for the next, and later ones get longer".
