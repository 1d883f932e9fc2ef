package fanlight

import java.io.IOException
import java.net.URI
import kotlin.random.Random

/** The time over which a dead node's clients reach the others. */
internal const val FAILOVER_SPREAD_MS = 400L

internal class Silence : IOException("the node is silent")

/** What a client remembers about one URL. */
internal class Node(val url: String) {
    private val uri = runCatching { URI(url) }.getOrNull()?.takeIf { it.host != null && it.scheme in listOf("ws", "wss") }
        ?: throw IllegalArgumentException("\"$url\" is not a node's URL: want ws://HOST:PORT or wss://HOST:PORT")

    val address = url + (if (uri.rawQuery == null) "?" else "&") + "advice=1"

    /** As advice names it. */
    val name = crc32("${uri.host.lowercase()}:${uri.port.takeIf { it >= 0 } ?: if (uri.scheme == "wss") 443 else 80}".toByteArray())

    var failures = 0
    var dialing = 0
    var notBefore = NEVER
}

/** Chooses where and when to connect, as "Failures" in docs/reference/protocol.md says. The waits are the client's, and not each URL's. */
internal class Nodes(urls: List<String>) {
    val all = urls.map(::Node).also { require(it.isNotEmpty()) { "no URL: a client needs the address of at least one node" } }

    /** If set, it is tried next and at once. */
    var preferred: Node? = all.first()
    private var due = NEVER
    private var failures = 0
    private var served = false
    private val dialing get() = all.sumOf { it.dialing }

    /** The node to try, and in how long. */
    fun next(): Pair<Node, Long> {
        preferred?.let { return it to 0L }
        val now = now()
        fun wait(node: Node) = maxOf(due - now, node.notBefore - now, 0)
        val best = all.shuffled().minWith(compareBy({ it.dialing }, ::wait, { it.failures }))
        return best to wait(best)
    }

    /** Plans another attempt, in case this one gets no answer. */
    fun started(node: Node) {
        val hedge = minOf((FIRST_HEDGE_MS shl minOf(dialing, 4)) * (if (served) 1 else 3), MAX_HEDGE_MS)
        preferred = null
        due = now() + hedge + Random.nextLong(hedge / 2)
        node.dialing++
    }

    /** Follows the end of all attempts. */
    fun abandon() {
        due = NEVER
        for (node in all) node.dialing = 0
    }

    /** Follows the end of a connection that worked. What was known of the nodes is old by now. */
    fun forget() {
        served = true
        failures = 0
        for (node in all) {
            node.failures = 0
            node.notBefore = NEVER
        }
    }

    fun failed(node: Node, error: Exception, hadServed: Boolean) {
        node.failures++
        node.notBefore = now() + when {
            error is FanlightException -> error.retryAfterMs
            error is Silence && all.size > 1 -> SILENT_BACKOFF_MS
            else -> jitter(FIRST_BACKOFF_MS)
        }
        if (hadServed) {
            // A node that sends its clients away paces them itself.
            if (error !is FanlightException) due = now() + Random.nextLong(FAILOVER_SPREAD_MS)
        } else if (dialing == 0) {
            val longest = if (all.any { it.failures == 0 }) UNTRIED_BACKOFF_MS else MAX_BACKOFF_MS
            due = now() + jitter(minOf(FIRST_BACKOFF_MS shl minOf(failures++, 8), longest))
        }
    }

    /** Gives nodes besides one, in random order. With no other it gives that one, whose URL may be a load balancer's. */
    fun others(node: Node, count: Int): List<Node> {
        val others = (all - node).shuffled().ifEmpty { all }
        return List(count) { others[it % others.size] }
    }

    private companion object {
        const val FIRST_BACKOFF_MS = 100L
        const val UNTRIED_BACKOFF_MS = 500L
        const val MAX_BACKOFF_MS = 2000L
        const val SILENT_BACKOFF_MS = 3000L
        const val FIRST_HEDGE_MS = 1000L
        const val MAX_HEDGE_MS = 10_000L
    }
}
