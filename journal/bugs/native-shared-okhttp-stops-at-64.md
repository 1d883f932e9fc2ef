# In Kotlin, the 65th client of one OkHttpClient never loaded

**Found by** a tester of the Kotlin and Go clients (a model).

**Cause and fix.** An open WebSocket keeps one of its dispatcher's 64 places. Each client now has a dispatcher of its own, so the application's calls keep theirs too. The tests' driver had hidden this by doing the same.

**Test.** All of `clients/conformance`, whose Kotlin clients now share a dispatcher of one place.
