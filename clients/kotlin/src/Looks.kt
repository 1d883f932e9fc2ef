package fanlight

import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Job
import kotlinx.coroutines.delay
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.launch
import kotlinx.coroutines.withTimeout
import okhttp3.OkHttpClient
import java.io.IOException
import kotlin.random.Random

/** A client leaves a node that still answers only for a link that is open, and whose node has just said that it is better. */
internal class Looks(private val client: Client, private val http: OkHttpClient, private val nodes: Nodes, private val link: Link) {
    /** The link in whose favour the session has ended. */
    var better: Link? = null
        private set

    private val probes = mutableListOf<Job>()
    private var nextProbe = NEVER
    private var toldToStay: Long? = null

    /** Looks for a ready node on behalf of stale results. If the primary is down there is none, and the client stays. */
    fun probe(session: CoroutineScope) {
        if (link.standing and (Standing.READY or Standing.HOLD) != 0 || !client.freshness.stale) {
            toldToStay = null
            return
        }
        if (link.standing and Standing.STAY != 0) {
            val until = toldToStay ?: (now() + jitter(STAY_MS))
            toldToStay = until
            if (now() < until) return
        }
        if (now() < nextProbe) return
        probes.removeAll { it.isCompleted }
        toldToStay = null
        nextProbe = now() + jitter(PROBE_EVERY_MS * (1 + 2 * probes.size))
        look(session, nodes.others(link.node, 1))
    }

    /** A short stall would otherwise still be moving clients long after it had passed. */
    fun endProbes() {
        for (probe in probes) probe.cancel()
        probes.clear()
    }

    /** If the client knows its own node by the advice's name, then it would know the other one too. */
    fun follow(session: CoroutineScope, advice: Record.Advice) {
        val named = nodes.all.find { it.name == advice.to && advice.to != advice.from }
        if (named != null) {
            look(session, listOf(named))
        } else if (link.node.name != advice.from || advice.to == advice.from) {
            look(session, nodes.others(link.node, minOf(advice.looks, MAX_LOOKS)))
        }
    }

    private fun look(session: CoroutineScope, candidates: List<Node>) {
        val stale = client.freshness.stale
        val job = session.launch {
            for (node in candidates) {
                delay(Random.nextLong(FAILOVER_SPREAD_MS))
                var found: Link? = null
                runCatching { withTimeout(LOOK_LIMIT_MS) { found = openIf(node, if (stale) Standing.READY else Standing.READY or Standing.ROOM) } }
                if (better != null) found?.close() else better = found
                if (better != null) throw IOException(if (stale) "the node is behind, and another one is not" else "the client moved to a node with more room")
                ensureActive()
            }
        }
        if (stale) probes.add(job)
    }

    private suspend fun openIf(node: Node, wanted: Int) = Link.open(http, node) {
        it.send(Requests.ping(Position.ZERO))
        val pong = Decoder(Place()).next(it.readBatch())
        if (pong !is Record.Pong || pong.standing and wanted != wanted) throw IOException("the node is no better")
    }

    private companion object {
        const val PROBE_EVERY_MS = 3000L
        const val STAY_MS = 30_000L
        const val LOOK_LIMIT_MS = 15_000L
        const val MAX_LOOKS = 32
    }
}
