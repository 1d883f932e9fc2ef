# In Kotlin, a result never loaded at 64 kbit/s

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** 50 kB were still loading after 90 s and 30 connections.

**Cause.** OkHttp shows only whole messages, so the node seemed silent. The patience grew only for links that had not served, and a progress record comes before each first result.

**Fix.** As in TypeScript, each silence doubles the patience, until a link has lasted a minute.

**Cost.** A second silent node within a minute is left 1.4 s later.

**Test.** `TestAResultArrivesThoughEachMessageOutlastsThePatience`, for all clients.
