package fanlight

/** Decides whether the results are stale, so that a paused node or a full socket cannot pass for live. */
internal class Freshness(private val client: Client) {
    /** The latest local time at which the client's position is known to have covered every commit. */
    private var asOf = NEVER
    private val turnedLive = Signal()

    /** What the application was last told. */
    var stale = false
        private set

    /** How long the results stay live with no more news. */
    val leftMs get() = asOf + MARK_AFTER_MS - now()

    fun covers(time: Long) = asOf > time

    fun confirm(time: Long) {
        val wasFresh = leftMs > 0
        if (!wasFresh && asOf != NEVER) judge()
        asOf = maxOf(asOf, time)
        if (!wasFresh) turnedLive.raise()
        judge()
    }

    fun judge() {
        if (client.results.place.history == 0L || client.error != null || stale == leftMs <= 0) return
        stale = !stale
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

    private companion object {
        /** The promise is 2 seconds, and a timer on a busy machine is late. */
        const val MARK_AFTER_MS = 1750
        const val LOOK_EVERY_MS = 250L
    }
}
