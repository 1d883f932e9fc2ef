# With Vue 3.4, a server's render opened a connection

**Found by** a tester of the clients (a model).

**Cause.** The hook relied on a server running no post effect. Vue 3.4 runs it once, with no cleanup.

**Fix.** It [asks for the render's context](link-vue-suspense-never-loads.md). The tester's script then opened no connection with 3.4.38.

**Test.** "a server's render opens no connection", which runs only on the installed Vue 3.5.
