package fanlight

import kotlinx.coroutines.asCoroutineDispatcher
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.update
import java.util.concurrent.Executors

/** All clients share it. No listener runs on it, and so none can hold it up. */
internal val markingThread = Executors.newSingleThreadScheduledExecutor { Thread(it, "Fanlight marks").apply { isDaemon = true } }.asCoroutineDispatcher()

internal fun Result.marked() = if (state == State.LIVE) copy(state = State.STALE) else this

/** Decides whether the results are stale, so that a paused node or a full socket cannot pass for live. */
internal class Freshness(private val client: Client) {
    /** The latest local time at which the client's position is known to have covered every commit. */
    @Volatile
    private var asOf = NEVER
    private val turnedLive = Signal()
    private val announcedLive = Signal()

    /** Set from when the [markingThread] has marked the results until the client's own work has caught up with that. */
    val overdue = MutableStateFlow(false)

    /** What the application was last told. */
    @Volatile
    var stale = false
        private set

    /** How long the results stay live with no more news. */
    val leftMs get() = asOf + MARK_AFTER_MS - now()

    fun covers(time: Long) = asOf > time

    fun confirm(time: Long) {
        val wasFresh = leftMs > 0
        if (!wasFresh && asOf != NEVER) judge()
        asOf = maxOf(asOf, time)
        if (!wasFresh) {
            turnedLive.raise()
            client.results.version.value++ // The first proof changes no state, and the outbox may be waiting for it.
        }
        judge()
    }

    fun judge() {
        if (client.results.place.history == 0L || client.error != null || stale == leftMs <= 0) return
        stale = !stale
        if (!stale) announcedLive.raise()
        client.results.publish(client.results.all)
        if (!stale) client.waits.interrupt()
        client.emit(if (stale) Event.Stale else Event.Live)
    }

    /** Timers stop while a phone sleeps, so none of these is long. */
    suspend fun watch() {
        while (true) {
            val left = leftMs
            judge()
            turnedLive.await(if (left > 0) minOf(left, LOOK_EVERY_MS) else Long.MAX_VALUE)
        }
    }

    /** Runs on the [markingThread], since a slow listener holds up [watch]. */
    suspend fun markWhileHeldUp() {
        while (true) {
            val left = leftMs + HELD_UP_MS
            if (left <= 0 && !stale && asOf != NEVER) {
                for (subscription in client.results.open) subscription.shown.update(Result::marked)
                if (overdue.compareAndSet(expect = false, update = true)) client.post(::catchUp)
            }
            announcedLive.await(if (stale) Long.MAX_VALUE else if (left > 0) minOf(left, LOOK_EVERY_MS) else LOOK_EVERY_MS)
        }
    }

    /** A proof may have come just as the results were marked. */
    private fun catchUp() {
        judge()
        overdue.value = false
        client.results.publish(client.results.all)
    }

    private companion object {
        /** The promise is 2 seconds, and a timer on a busy machine is late. */
        const val MARK_AFTER_MS = 1750
        const val LOOK_EVERY_MS = 250L

        /** How late the client's own mark may be before the [markingThread] makes it. */
        const val HELD_UP_MS = 50
    }
}
