# Kotlin writes that were made just before a close were lost

**Found by** a tester (a model) who read the change that lets a write outlast its caller.

**How it showed.** A screen started 20 writes without waiting for them, and signed out with `Unsent.KEEP`. The next client's outbox was empty. The callers had been cancelled with their screen, so nobody heard of it.

**Cause.** A write waits for its turn behind the outbox's loading and earlier writes. It asked whether the client had ended only when that turn came.

**Fix.** It asks at the call. A sign-out takes its turn after those writes, and so counts or discards them too.

**What is left.** A write that still waits for the client's first token fails if the client ends, since a later token may be another user's.

**Test.** `writesBeforeTheEnd` in `clients/kotlin/test/Scenario.kt`.
