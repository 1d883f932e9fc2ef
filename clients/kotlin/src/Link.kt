package fanlight

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.channels.trySendBlocking
import kotlinx.coroutines.delay
import okhttp3.OkHttpClient
import okhttp3.Request
import okhttp3.Response
import okhttp3.WebSocket
import okhttp3.WebSocketListener
import okio.Buffer
import okio.ByteString
import java.io.IOException

/** One WebSocket. Sending never blocks. */
internal class Link private constructor(val node: Node) {
    private val opened = CompletableDeferred<Unit>()
    private val messages = Channel<ByteArray>(QUEUED_MESSAGES)
    private lateinit var socket: WebSocket
    private val dialedAt = now()

    /** When the last message arrived. */
    @Volatile
    var heard = dialedAt
        private set

    var connectingMs = 0L
        private set

    /** Set once the node has sent a position. */
    var served = false

    /** That of the last pong. The first comes before any position. */
    var standing = 0

    private val listener = object : WebSocketListener() {
        override fun onOpen(webSocket: WebSocket, response: Response) {
            heard = now()
            connectingMs = heard - dialedAt
            opened.complete(Unit)
        }

        override fun onMessage(webSocket: WebSocket, bytes: ByteString) {
            heard = now()
            messages.trySendBlocking(bytes.toByteArray())
        }

        override fun onMessage(webSocket: WebSocket, text: String) = end(Violation("a message is text"))

        /** Without an answer OkHttp keeps the writer's thread for good, since its reader has ended. */
        override fun onClosing(webSocket: WebSocket, code: Int, reason: String) {
            webSocket.close(NORMAL_CLOSURE, null)
            end(IOException("the node closed the connection"))
        }

        override fun onFailure(webSocket: WebSocket, t: Throwable, response: Response?) = end(IOException("no connection to ${node.url}: $t", t))
    }

    private fun end(cause: Exception) {
        opened.completeExceptionally(cause)
        messages.close(cause)
    }

    @Volatile
    private var spoke = dialedAt

    /** Speaks for a client that is too busy to ping, or whose pong lies behind a long backlog. A node would end it as idle. */
    suspend fun keepAlive() {
        while (true) {
            delay(spoke + NUDGE_AFTER_MS - now())
            if (now() - spoke >= NUDGE_AFTER_MS) send(Requests.await(Position.ZERO))
        }
    }

    fun send(request: ByteArray) {
        spoke = now()
        socket.send(Buffer().write(request).readByteString()) // If that fails, so does the next read.
    }

    suspend fun readBatch(): Reader {
        val batch = Buffer()
        do {
            val message = messages.receive()
            val more = message.firstOrNull()?.toInt()
            if (more != 0 && more != 1) throw Violation("a message is no part of a batch")
            batch.write(message, 1, message.size - 1)
        } while (more == 1)
        return Reader(batch.readByteArray())
    }

    fun close() {
        socket.cancel()
        messages.cancel()
    }

    companion object {
        /** Each has up to 32 KiB. Past them, the socket is not read. */
        private const val QUEUED_MESSAGES = 64
        private const val NUDGE_AFTER_MS = 25_000L
        private const val NORMAL_CLOSURE = 1000

        /** Closes the link if [check] throws, or if the caller is cancelled. */
        suspend fun open(http: OkHttpClient, node: Node, check: suspend (Link) -> Unit = {}): Link {
            val link = Link(node)
            link.socket = http.newWebSocket(Request.Builder().url(node.address).build(), link.listener)
            try {
                link.opened.await()
                check(link)
            } catch (error: Exception) {
                link.close()
                throw error
            }
            return link
        }
    }
}
