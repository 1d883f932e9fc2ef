package fanlight

import kotlinx.coroutines.Job
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.isActive
import kotlinx.coroutines.launch
import kotlinx.coroutines.withTimeout
import okhttp3.OkHttpClient

/** Makes one link after another. */
internal class Connection(private val client: Client, private val http: OkHttpClient, private val nodes: Nodes, private val merge: Boolean) {
    /** Set from its hello until its end. */
    var link: Link? = null
        private set

    private var running: Job? = null
    private val news = Signal()

    /** Set after a step that did not fit, since a replay would only bring it again. */
    private var wantReset = false

    /** How many links have fallen silent of late. OkHttp shows only whole messages, so a very slow link looks like a silent node. */
    private var silences = 0

    /** Connects at once, unless there is a link. */
    fun start() {
        if (link != null) return
        nodes.preferred = nodes.preferred ?: nodes.next().first
        news.raise()
        val before = running
        if (before?.isActive == true) return
        running = client.scope.launch {
            before?.join()
            run()
        }
    }

    fun stop() {
        nodes.preferred = link?.node ?: nodes.preferred
        running?.cancel()
        drop()
    }

    private fun drop() {
        link?.close()
        link = null
        client.results.judgeOrigin()
    }

    private suspend fun run() {
        var next: Link? = null
        try {
            while (client.error == null) next = serve(next ?: connect())
        } catch (error: FanlightException) {
            client.fail(error)
        }
    }

    /** Gives the link that the client has moved to, if any. It throws an error that trying again would not mend. */
    private suspend fun serve(opened: Link): Link? {
        val looks = Looks(client, http, nodes, opened)
        link = opened
        val session = Session(client, opened, looks, silences)
        val error = try {
            session.serve {
                client.results.greet(client.tokens.forHello(), merge, wantReset)
                client.waits.greet()
            }
        } catch (error: Exception) {
            error
        }
        if (link === opened) drop()
        if (!currentCoroutineContext().isActive) looks.better?.close()
        currentCoroutineContext().ensureActive()
        silences = session.silences + if (error is Silence) 1 else 0
        if (opened.served) {
            wantReset = error is Violation
            client.tokens.refusals = 0
            nodes.forget()
        }
        if (error is FanlightException && error.isRevocation) client.forgetRows()
        if (error is FanlightException && error.retryAfterMs == 0L && !client.tokens.mend(error)) throw error.also { looks.better?.close() }
        val better = looks.better?.takeIf { client.tokens.current != "" }
        if (better == null) {
            looks.better?.close()
            nodes.failed(opened.node, error, opened.served)
        }
        client.emit(Event.Disconnected(opened.node.url, error))
        return better
    }

    /** Makes attempts until one opens a link, and then gives up the others. */
    private suspend fun connect(): Link {
        val opened = mutableListOf<Link>()
        try {
            coroutineScope {
                while (opened.isEmpty()) {
                    val (node, waitMs) = nodes.next()
                    if (waitMs > 0) {
                        news.await(waitMs)
                    } else {
                        nodes.started(node)
                        launch { attempt(node, opened) }
                    }
                }
                coroutineContext.cancelChildren()
            }
            return opened.removeAt(0)
        } finally {
            opened.forEach(Link::close)
            nodes.abandon()
        }
    }

    /** Its limit is long, because it may be in a busy node's queue, where starting again would only add work. */
    private suspend fun attempt(node: Node, opened: MutableList<Link>) {
        try {
            withTimeout(ATTEMPT_LIMIT_MS) {
                client.tokens.ensure()
                client.shelf?.restore()
                opened.add(Link.open(http, node))
            }
        } catch (error: Exception) {
            currentCoroutineContext().ensureActive()
            if (error is FanlightException) throw error
            node.dialing--
            nodes.failed(node, error, hadServed = false)
            client.emit(Event.Disconnected(node.url, error))
        }
        news.raise()
    }

    private companion object {
        const val ATTEMPT_LIMIT_MS = 45_000L
    }
}
