# A render of Svelte that awaited opened a connection on the server

**Found by** a tester (a model) of the bindings.

**How it showed.** With a list inside `{#if await …}`, five renders left five signed-in connections. With no `WebSocket`, each ended in an unhandled rejection.

**Cause.** A subscriber that was still there a microtask later was taken for a browser's.

**Fix.** A failure to start is the store's error. Where there is no `window`, the binding loads Svelte. If that is the build for servers and has a component's context, the subscriber is a render's, and starts nothing.

**Weighed.** A missing `window` alone would stop programs that use the stores in Node.js. A static import would fail where Svelte is not installed, or under Jest.

**What is left.** A render that reads a store in the moment before Svelte has loaded still connects. The binding must get the application's own copy of Svelte, which is why that is now an optional peer. This was not tried under SvelteKit.

**Cost.** None in a browser.

**Test.** "a render of Svelte that awaits…" in `clients/js/test/server-render.test.ts`.
