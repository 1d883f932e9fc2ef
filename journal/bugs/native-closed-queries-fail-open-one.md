# In Kotlin, closed queries failed an open one

**Found by** a tester of the Kotlin and Go clients (a model).

**How it showed.** With one query open at a time, the eighth filter ended with `54000`.

**Cause and fix.** Closed queries stay subscribed, and held the user's memory. As in TypeScript, the older half now gives way at such a limit, and the open one asks again.

**Test.** `TestClosedQueriesMakeRoomForAnOpenOne`.
