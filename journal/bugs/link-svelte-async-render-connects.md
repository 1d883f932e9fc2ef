# A server's render of Svelte that awaits opens a connection (open)

**Found by** a tester of the clients (a model).

**How it shows.** With `await` in a component, each render opens a connection that nobody closes. On Node.js 20, which has no `WebSocket`, it also ended the server with an unhandled rejection.

**Cause.** A store takes a subscriber that is still there a microtask later for a browser's. Such a render subscribes after its component has returned, and never leaves.

**What is fixed.** A failure to start is now the store's error, so no server ends. The test is "a store of Svelte whose client cannot start has that error".

**Why the rest is open.** A missing `window` does not tell a render, since programs and tests use these stores in Node.js. Svelte's own context would, but the binding imports nothing of Svelte, and a bundler can give it another copy than the render's. Neither was built.
