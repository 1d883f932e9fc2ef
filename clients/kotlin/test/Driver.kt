// Runs clients for the tests in clients/conformance, which define these commands and reports. A JVM is slow to start,
// so this one takes a connection for each client, on the port that it prints. It ends with its input.
@file:JvmName("Driver")

import fanlight.Answer
import fanlight.Client
import fanlight.Event
import fanlight.FanlightException
import fanlight.FileStore
import fanlight.RECEIPT_SQL
import fanlight.Subscription
import fanlight.Unsent
import fanlight.Violation
import fanlight.WriteException
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancel
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import okhttp3.Dispatcher
import okhttp3.OkHttpClient
import java.io.File
import java.io.IOException
import java.net.InetAddress
import java.net.ServerSocket
import java.net.Socket
import java.util.Base64
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.CountDownLatch
import kotlin.concurrent.thread
import kotlin.system.exitProcess

/** No client may take this one place from the others. */
private val http = OkHttpClient.Builder().dispatcher(Dispatcher().apply { maxRequests = 1 }).build()

/** Kotlin has no JSON of its own. So a line is pairs of a name and Base64, with `-` for null. */
private class Command(line: String) {
    private val fields = line.split(" ").chunked(2).groupBy({ it[0] }) { (_, text) ->
        if (text == "-") null else String(Base64.getDecoder().decode(text))
    }

    fun all(name: String) = fields[name].orEmpty()

    fun optional(name: String) = all(name).firstOrNull()?.ifEmpty { null }

    operator fun get(name: String) = optional(name).orEmpty()
}

private class Run(private val socket: Socket) {
    private lateinit var client: Client
    private val scope = CoroutineScope(Dispatchers.Unconfined)
    private val subscriptions = ConcurrentHashMap<String, Subscription>()
    private val names = ConcurrentHashMap<Subscription, String>()
    private val tokens = Channel<String>(Channel.UNLIMITED)
    private val outcomes = Channel<Command>(Channel.UNLIMITED)

    @Volatile
    private var blocked = CountDownLatch(0)

    fun serve() {
        try {
            socket.getInputStream().bufferedReader().forEachLine { act(Command(it)) }
        } catch (_: IOException) {
            // The test has ended with reports unread.
        }
        scope.cancel()
        blocked.countDown()
        if (::client.isInitialized) client.close()
        socket.close()
    }

    private fun report(on: String, text: String) {
        val line = "$on ${Base64.getEncoder().encodeToString(text.toByteArray())}\n"
        runCatching { synchronized(socket) { socket.getOutputStream().write(line.toByteArray()) } }
    }

    private fun titles(subscription: Subscription) = subscription.result.value.rows.joinToString(" ", "[", "]") { it.cells[0].toString() }

    private fun classify(error: Exception) = (error as? FanlightException)?.code ?: if (error is Violation) "violation" else "other"

    private suspend fun askForToken(): String {
        report("asks", "token")
        return tokens.receive()
    }

    private suspend fun askForAnswer(args: String): Answer {
        report("asks", "write $args")
        val outcome = outcomes.receive()
        return when (outcome["text"]) {
            "out of memory" -> throw OutOfMemoryError()
            "refused" -> Answer.Refused("no")
            else -> Answer.Applied(outcome["receipt"])
        }
    }

    private fun describe(step: Event.Step): String {
        val changes = synchronized(names) { step.changes.map { "${names[it.subscription]}:${it.kind.name.lowercase()}${titles(it.subscription)}" } }
        val time = "at ${step.commitTimeMs}".takeIf { step.commitTimeMs > 0 }
        return (listOfNotNull(step.position, "replayed".takeIf { step.replayed }, step.first?.let { "from $it" }, time) + changes).joinToString(" ")
    }

    private fun hear(event: Event) {
        when (event) {
            is Event.Step -> blocked.also { report("steps", describe(event)) }.await()
            is Event.Failed -> report("steps", "failed ${event.error.code}")
            is Event.Disconnected -> report("drops", classify(event.error))
            Event.Stale -> report("marks", "stale")
            Event.Live -> report("marks", "live")
            is Event.Connected, is Event.Unsaved -> {}
        }
    }

    private fun act(command: Command) {
        val sql = command["sql"]
        when (command["do"]) {
            "start" -> client = Client(
                command.all("url").filterNotNull(),
                token = command.optional("token"),
                refreshToken = ::askForToken.takeIf { command["token"] == "" },
                merge = command["merge"] == "true",
                store = command.optional("store")?.let { FileStore(File(it)) },
                name = command.optional("name") ?: command.all("url").filterNotNull().sorted().joinToString(" "),
                writes = if (command["store"] == "") emptyMap() else mapOf("note" to { args, _ -> askForAnswer(args) }),
                writerClaims = command.optional("text")?.let(::setOf),
                http = http,
                onEvent = ::hear,
            )
            "subscribe" -> synchronized(names) {
                names[client.subscribe(sql, command.all("param"), command.optional("position")).also { subscriptions[sql] = it }] = sql
            }
            "close" -> subscriptions.getValue(sql).close()
            "show" -> subscriptions.getValue(sql).run {
                report("shown", result.value.error?.let { "error ${it.code}" } ?: "${result.value.state.name.lowercase()} $position ${titles(this)}")
            }
            "waitFor" -> wait(command["position"], command["position"])
            "waitForWrite" -> wait(command["receipt"], "done")
            "receiptSql" -> report("shown", RECEIPT_SQL)
            "setToken" -> client.setToken(command["token"])
            "giveToken" -> tokens.trySend(command["token"])
            "disconnect" -> client.disconnect()
            "reconnect" -> client.reconnect()
            "block" -> blocked = CountDownLatch(1)
            "unblock" -> blocked.countDown()
            "closeClient" -> client.close().also { report("reached", "closed") }
            "signOut" -> runBlocking { client.signOut(Unsent.DISCARD) }.also { report("reached", "signed out") }
            "write" -> report("reached", runBlocking { client.write("note", command["text"]) })
            "beginWrite" -> scope.launch { client.write("note", command["text"]) }
            "answer" -> outcomes.trySend(command)
            "showWrites" -> with(client.outbox) {
                runBlocking { ready() }
                report("shown", "${writes.value.map { it.args + if (it.refusal == null) "" else " refused" }} and ${held.value} held")
            }
            "showThreads" -> report("shown", Thread.getAllStackTraces().keys.count { command["text"] in it.name }.toString())
            else -> error("unknown command ${command["do"]}")
        }
    }

    private fun wait(write: String, done: String) = scope.launch {
        try {
            client.waitFor(write)
            report("reached", done)
        } catch (error: WriteException) {
            report("reached", if (error.lost) "lost" else "unknown")
        }
    }
}

fun main() {
    val server = ServerSocket(0, 200, InetAddress.getByName("127.0.0.1"))
    thread {
        while (true) server.accept().let { thread { Run(it.apply { tcpNoDelay = true }).serve() } }
    }
    println(server.localPort)
    System.`in`.read()
    exitProcess(0)
}
