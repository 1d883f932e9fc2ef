package fanlight

import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Job
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.yield
import java.io.IOException

/** The life of one link. Each of the earlier links that fell silent doubles the patience. */
internal class Session(private val client: Client, private val link: Link, private val looks: Looks, private val earlierSilences: Int) {
    private val decoder = Decoder(client.results.place)
    private val clock = NodeClock()
    private val news = Signal()
    private val opened = now()
    private var freshAsOf = 0L

    /** They are forgotten once a link has lasted. */
    val silences get() = if (link.heard - opened < SETTLED_MS) earlierSilences else 0

    private var pinged = NEVER
    private var awaitingPong = false
    private var renewed = NEVER

    /** When the node last said that it is busy. */
    private var hushed = NEVER

    /** When the node was found quiet. Patience runs from then, so that a client that was itself paused does not blame it. */
    private var suspected = NEVER

    /** Set during the last look at what has arrived meanwhile. */
    private var overdue = false

    /** The least time that a ping took. */
    private var roundTrip: Long? = null
    private var refreshing: Job? = null

    /** Ends only by throwing why. */
    suspend fun serve(greet: () -> Unit): Nothing = coroutineScope {
        ping()
        greet()
        launch { while (true) news.await(maxOf(1, tick())) }
        launch(markingThread) { link.keepAlive() }
        read()
    }

    private suspend fun CoroutineScope.read(): Nothing {
        while (true) {
            val batch = link.readBatch()
            while (!batch.isEmpty) decoder.next(batch)?.let { handle(it) }
            client.waits.judge()
            news.raise()
            yield()
        }
    }

    private fun CoroutineScope.handle(record: Record) {
        when (record) {
            is Record.Advance -> advance(record)
            is Record.Pong -> {
                awaitingPong = false
                roundTrip = minOf(roundTrip ?: Long.MAX_VALUE, now() - pinged)
                link.standing = record.standing
                if (record.standing and Standing.BUSY != 0 && link.served) hushed = now()
                clock.sync(pinged, record.clock)
                confirm()
                looks.probe(this)
            }
            is Record.Accept -> {
                client.tokens.accept()
                refreshing?.cancel()
                if (record.lifetimeMs > 0 && client.tokens.canRefresh) refreshing = launch { refreshWithin(record.lifetimeMs) }
            }
            is Record.Advice -> looks.follow(this, record)
            is Record.Reject -> client.results.reject(record.end)
            is Record.Finding -> client.waits.hear(record)
            is Record.Cursor -> client.results.renewCursor(record)
            is Record.Close -> throw record.error
        }
    }

    private fun advance(record: Record.Advance) {
        if (!link.served) {
            link.served = true
            client.emit(Event.Connected(link.node.url))
            client.shelf?.served()
            client.outbox.doubtConfirmed()
        }
        client.freshness.judge() // The process may have been held up since the read.
        client.results.advance(record)
        freshAsOf = maxOf(freshAsOf, record.freshAsOf ?: return)
        confirm()
    }

    private fun confirm() {
        if (freshAsOf > 0) client.freshness.confirm(clock.local(freshAsOf)) else client.freshness.judge()
    }

    /** Asks until the node accepts another token, since the application may fail or give the same one for a while. */
    private suspend fun refreshWithin(lifetimeMs: Long) {
        val margin = jitter(lifetimeMs / 3)
        delay(lifetimeMs - margin)
        while (true) {
            try {
                client.tokens.refresh()
            } catch (_: IOException) {
                // If every attempt fails the token expires, and the next connection reports the error.
            }
            delay(maxOf(margin / REFRESH_ATTEMPTS, LEAST_REFRESH_REST_MS))
        }
    }

    private fun ping() {
        pinged = now()
        awaitingPong = true
        link.send(Requests.ping(client.position))
    }

    /** Pings and notices silence. It gives the time until its next call. */
    private fun tick(): Long {
        val now = now()
        val left = client.freshness.leftMs
        if (!client.freshness.stale) looks.endProbes()
        if (now < hushed + BUSY_MS) return hushed + BUSY_MS - now
        val heard = maxOf(link.heard, opened)
        val quiet = now - heard >= QUIET_MS
        if (quiet && suspected < heard) {
            suspected = now
            overdue = false
        }
        if (!awaitingPong && (quiet || now - pinged >= (if (left > 0) PING_EVERY_MS else STALE_PING_EVERY_MS))) ping()
        val next = (if (quiet) suspected + patience() else heard + QUIET_MS) - now
        if (next > 0) return if (left > 0) minOf(next, renew(left)) else next
        if (overdue) throw Silence()
        overdue = true
        return LAST_LOOK_MS
    }

    private fun patience(): Long {
        val slowness = minOf(link.connectingMs, roundTrip?.times(PATIENT_TRIPS) ?: Long.MAX_VALUE)
        return maxOf(slowness, minOf(PATIENCE_MS shl minOf(silences, 8), MAX_PATIENCE_MS))
    }

    /** Asks for progress if the results are about to turn stale. It gives the time until they next need a look. */
    private fun renew(leftMs: Long): Long {
        val ahead = RENEW_AHEAD_MS + (roundTrip?.takeIf { it > RENEW_AHEAD_MS } ?: 0)
        if (leftMs > ahead) return leftMs - ahead
        if (!link.served) return leftMs
        if (now() - renewed >= RENEW_EVERY_MS) {
            renewed = now()
            link.send(Requests.await(client.position))
        }
        return minOf(leftMs, renewed + RENEW_EVERY_MS - now())
    }

    /** "Staleness" and "Failures" in docs/reference/protocol.md give the reasons. */
    private companion object {
        const val QUIET_MS = 1400L
        const val PATIENCE_MS = 1400L
        const val MAX_PATIENCE_MS = 30_000L
        const val SETTLED_MS = 60_000L
        const val PATIENT_TRIPS = 4
        const val LAST_LOOK_MS = 20L
        const val PING_EVERY_MS = 20_000L
        const val STALE_PING_EVERY_MS = 1000L
        const val BUSY_MS = 4000L
        const val RENEW_AHEAD_MS = 250L
        const val RENEW_EVERY_MS = 500L
        const val REFRESH_ATTEMPTS = 8
        const val LEAST_REFRESH_REST_MS = 100L
    }
}
