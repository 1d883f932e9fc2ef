# A store of Vue that was made before a server's render opened a connection

**Found by** a tester (a model) of the bindings.

**How it showed.** A store was first used outside a component, as Pinia is in a router's guard. Five renders left five signed-in connections.

**Cause.** Vue tells of a server only once the render has begun.

**Fix.** Outside a component and with no `window`, a query starts when its result is first read, and only if its app is not being rendered by then.

**Weighed.** Taking every program without a `window` for a server would stop those that use the refs in Node.js.

**What is left.** Code that reads the result before the render cannot be told from such a program, and connects. To end its subscription once the render begins would not help, since a client's connection outlasts its subscriptions.

**Cost.** Such a program subscribes at its first read.

**Test.** "a store of Vue that is made outside a component…" in `clients/js/test/server-render.test.ts`. The next one there shows what is left.
