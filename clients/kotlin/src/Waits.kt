package fanlight

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Job
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch

/** Waits for positions and writes, as "Receipts" in docs/reference/protocol.md says. */
internal class Waits(private val client: Client) {
    /** How fresh the client is, for one wait. The node is asked again at each. A former primary may have proved [FRESH]. */
    private enum class Stage { EARLY, FRESH, FINAL }

    private class Inquiry(val id: Long, val link: Link, val history: Long, val stage: Stage, var outcome: Int?)

    private class Waiter(var position: Position, val receipt: String?, val pastMigrations: Boolean) {
        private val calledAwake = now() - sleptMs()

        /** A sleep may be only a step of the wall clock, which must not make an earlier proof seem to follow the call. */
        val called get() = calledAwake + sleptMs()
        val done = CompletableDeferred<Unit>()
        var inquiry: Inquiry? = null
    }

    private val waiters = LinkedHashSet<Waiter>()
    private var lastInquiry = 0L
    private var askingAgain: Job? = null

    /** When the client last turned live again or entered another history, as after a failover. */
    private var interrupted = NEVER

    /** With [pastMigrations] it also waits for the results that a migration holds up. */
    suspend fun await(write: String, pastMigrations: Boolean = true) {
        val waiter = Waiter(Position.parse(write), write.takeIf { '.' in it }, pastMigrations)
        client.error?.let { throw it }
        waiters.add(waiter)
        try {
            client.send(Requests.await(waiter.position))
            judge()
            waiter.done.await()
        } finally {
            waiters.remove(waiter)
        }
    }

    fun greet() {
        for (waiter in waiters) client.send(Requests.await(waiter.position))
    }

    fun endAll(error: FanlightException) {
        for (waiter in waiters.toList()) waiter.done.completeExceptionally(error)
    }

    fun interrupt() {
        interrupted = now()
    }

    fun hear(finding: Record.Finding) {
        val waiter = waiters.find { it.inquiry?.id == finding.id } ?: return
        waiter.inquiry?.outcome = finding.outcome
        if (finding.outcome != COMMITTED) return
        waiter.position = finding.position
        if (finding.position > client.position) client.send(Requests.await(finding.position))
    }

    fun judge() {
        for (waiter in waiters.filter { it.done.isActive }) {
            try {
                val found = if (waiter.receipt == null) checkPosition(waiter) else inquire(waiter, waiter.receipt)
                if (!hasReached(waiter)) continue
                if (!client.freshness.covers(waiter.called)) askAgain() else if (found) waiter.done.complete(Unit)
            } catch (error: WriteException) {
                waiter.done.completeExceptionally(error)
                if (interrupted == NEVER) interrupt()
            }
        }
        // A receipt is of a commit that has been made. A position may be a later one, unless there was an outage.
        client.results.passLostPositions { query ->
            (query.afterReceipt || interrupted != NEVER) && client.freshness.covers(maxOf(query.asked + FORMER_PRIMARY_MS, interrupted))
        }
    }

    private fun hasReached(waiter: Waiter) = client.position >= waiter.position && !(waiter.pastMigrations && client.results.heldUpBefore(waiter.position))

    private fun stageOf(waiter: Waiter) = when {
        !client.freshness.covers(waiter.called) -> Stage.EARLY
        client.freshness.covers(maxOf(waiter.called + FORMER_PRIMARY_MS, interrupted)) -> Stage.FINAL
        else -> Stage.FRESH
    }

    private fun checkPosition(waiter: Waiter): Boolean {
        if (client.position < waiter.position && stageOf(waiter) == Stage.FINAL) throw WriteException(lost = true)
        return true
    }

    /** Asks the node if that is due, and tells whether the present history has the write. */
    private fun inquire(waiter: Waiter, receipt: String): Boolean {
        val link = client.link?.takeIf { it.served } ?: return false
        val place = client.results.place
        val stage = stageOf(waiter)
        // Another node may have been restored with its primary, and follow another past under the same name.
        var inquiry = waiter.inquiry?.takeIf { it.link === link && it.history == place.history }
        if (inquiry?.outcome == COMMITTED) return true
        if (inquiry == null || inquiry.stage < stage) {
            val answers = link.standing and Standing.RECEIPTS != 0
            inquiry = Inquiry(++lastInquiry, link, place.history, stage, if (answers) null else UNKNOWN)
            waiter.inquiry = inquiry
            if (answers) link.send(Requests.receipt(inquiry.id, receipt, place))
        }
        if (inquiry.outcome != null && inquiry.stage == Stage.FINAL) throw WriteException(lost = inquiry.outcome == ABSENT)
        return false
    }

    /** The progress that follows the heartbeat may seem too old. */
    private fun askAgain() {
        if (askingAgain?.isActive == true || client.freshness.stale) return
        askingAgain = client.scope.launch {
            delay(ASK_AGAIN_MS)
            if (waiters.isNotEmpty()) client.send(Requests.await(client.position))
        }
    }

    private companion object {
        const val UNKNOWN = 0
        const val ABSENT = 1
        const val COMMITTED = 2
        const val ASK_AGAIN_MS = 50L

        /** How long after a promotion nodes may still get heartbeats from the former primary. */
        const val FORMER_PRIMARY_MS = 2000
    }
}
