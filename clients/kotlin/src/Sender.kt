package fanlight

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.async
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.delay
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.collectLatest
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.launch
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import java.io.IOException
import java.util.concurrent.ExecutionException

/**
 * Sends the outbox's writes. The next goes only once a node has seen the last one's receipt. Sent sooner, it could
 * commit on a new primary that has lost the one before.
 */
internal class Sender(private val client: Client, private val writes: Map<String, Write>, private val timeoutMs: Long) {
    private var running: Job? = null
    private val wake = Signal()
    private var timeouts = 0

    fun start() {
        wake.raise()
        if (writes.isEmpty() || running?.isActive == true) return
        running = client.scope.launch {
            launch { while (runCatching { client.outbox.ready() }.isFailure) delay(MAX_REST_MS) }
            launch { client.outbox.tendConfirmed() }
            client.outbox.first.collectLatest { if (it != null) deliver(it) }
        }
    }

    fun stop() {
        running?.cancel()
    }

    private suspend fun deliver(entry: Entry) {
        var failures = 0
        while (true) {
            try {
                client.outbox.settle(entry, attempt(entry))
                return
            } catch (error: Throwable) {
                currentCoroutineContext().ensureActive()
                runCatching { client.outbox.settle(entry, null, error as? Exception ?: ExecutionException(error)) }
            }
            wake.await(jitter(minOf(MIN_REST_MS shl minOf(failures++, 8), MAX_REST_MS)))
        }
    }

    private suspend fun attempt(entry: Entry): Answer {
        client.outbox.awaitTurn()
        client.tokens.ensure()
        // The step that ended its wait may have made earlier writes due again.
        awaitFirst(entry)
        val token = client.tokens.current
        check(client.outbox.owns(Claims(token), entry)) { "the client has no token of the write's user" }
        val run = checkNotNull(writes[entry.write.name]) { "the client has no write named \"${entry.write.name}\"" }
        // It may block its thread, or ignore a cancellation.
        val call = client.scope.async(Dispatchers.IO) { run(entry.write.args, Attempt(entry.key, token)) }
        // The limit doubles at each miss, so that a large write passes a slow link.
        val limitMs = timeoutMs shl minOf(timeouts, MAX_DOUBLINGS)
        val answer = try {
            withTimeoutOrNull(limitMs) { call.await() }
        } finally {
            call.cancel()
        }
        timeouts = if (answer == null) timeouts + 1 else 0
        val receipt = when (answer) {
            null -> throw IOException("the write had no answer within $limitMs ms")
            is Answer.Applied -> answer.receipt
            is Answer.Refused -> answer.receipt ?: return answer
        }
        require('.' in receipt) { "the answer has no receipt, and a position does not tell what became of the write" }
        withTimeout(RECEIPT_LIMIT_MS) { client.waits.await(receipt, pastMigrations = false) }
        // It may have committed after a failover. Once confirmed, it would answer for earlier ones that were lost.
        while (client.outbox.doubts || !client.outbox.isFirst(entry)) {
            client.outbox.awaitTurn()
            awaitFirst(entry)
            withTimeout(RECEIPT_LIMIT_MS) { client.waits.await(receipt, pastMigrations = false) }
        }
        return answer
    }

    private suspend fun awaitFirst(entry: Entry) {
        while (!client.outbox.isFirst(entry)) client.outbox.first.first { it == entry }
    }

    private companion object {
        const val MIN_REST_MS = 200L
        const val MAX_REST_MS = 15_000L
        const val MAX_DOUBLINGS = 4

        /** A receipt that takes longer is near the end of the nodes' history. The next attempt brings a new one. */
        const val RECEIPT_LIMIT_MS = 30_000L
    }
}
