# Under Vue's Suspense, a setup that waited for its rows hung

**Found by** a tester of the clients (a model).

**Cause.** The hook subscribed in a post effect, because a server runs none. Vue holds those back until the Suspense resolves.

**Fix.** It subscribes in the setup, unless a server's render has provided its context. There is no cost.

**Test.** "a setup of Vue under Suspense can wait for its first rows".
