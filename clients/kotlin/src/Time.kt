package fanlight

import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.withTimeoutOrNull
import kotlin.random.Random

/** A time before any that [now] gives. */
internal const val NEVER = Long.MIN_VALUE / 4

/** Milliseconds that never go back, and that go on while a phone sleeps, as the monotonic clock does not. */
internal fun now(): Long = Clock.read()

/** How much of [now] the monotonic clock did not count. */
internal fun sleptMs(): Long = Clock.slept

private object Clock {
    /** A smaller gain of the wall clock is the jitter of reading two clocks. */
    const val LEAST_SLEEP_MS = 20

    private var skew = System.currentTimeMillis() - monotonic()

    @Volatile
    var slept = 0L
        private set

    private fun monotonic() = Math.floorDiv(System.nanoTime(), 1_000_000L)

    @Synchronized
    fun read(): Long {
        val before = monotonic()
        val wall = System.currentTimeMillis()
        val after = monotonic()
        val gain = wall - after - skew // A pause between the readings only makes it less.
        if (gain >= LEAST_SLEEP_MS) slept += gain
        if (gain >= LEAST_SLEEP_MS || wall - before - skew <= -LEAST_SLEEP_MS) skew += gain
        return after + slept
    }
}

/** Between half of a time and all of it. */
internal fun jitter(ms: Long): Long = ms - Random.nextLong(ms / 2 + 1)

/** Wakes one coroutine, which then looks at the state for itself. */
internal class Signal {
    private val raised = Channel<Unit>(Channel.CONFLATED)

    fun raise() {
        raised.trySend(Unit)
    }

    suspend fun await(limitMs: Long = Long.MAX_VALUE) {
        withTimeoutOrNull(limitMs) { raised.receive() }
    }
}

/** Translates readings of a node's clock to local times that are never too late, so a result can only seem older than it is. */
internal class NodeClock {
    private var zero = NEVER
    private var syncedAt = now()

    /** The node read its clock no earlier than the ping was sent. A ping that was held up gives a poor bound, so the better one stays. */
    fun sync(pingSent: Long, reading: Long) {
        val drift = (now() - syncedAt) / DRIFT_RATIO
        syncedAt += drift * DRIFT_RATIO
        zero = maxOf(zero - drift, pingSent - reading)
    }

    fun local(reading: Long): Long = zero + reading

    private companion object {
        /** Two clocks differ in rate by at most one part in this many. */
        const val DRIFT_RATIO = 2000
    }
}
