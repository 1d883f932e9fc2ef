# A quick worker never caught up

**How it showed.** At 2,000 commits a second, a worker that was away for 3 s made 44 connections and missed 30,117 transactions. Found by a tester of the clients (a model).

**Cause.** It disconnected at 500 waiting items, which one message of a replay passes before the loop has a turn.

**Fix.** The feed follows the node with bare cells, and queues only edits, up to 64 MiB. The loop has its own result, which takes them as it asks.

**Cost.** A second array of the result's cells, and that queue.

**Wrong turns.** Queueing undecoded messages was weighed. Pongs and accepts would have waited behind a slow loop.

**Test.** "a long replay that comes before…" in `clients/js/test/worker.test.ts`.
