package fanlight

import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.async
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.combine
import kotlinx.coroutines.flow.distinctUntilChanged
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext
import okhttp3.Dispatcher
import okhttp3.OkHttpClient
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicInteger

/**
 * One user's connection to a cluster. It carries any number of subscriptions and moves them all together, one whole
 * transaction at a time. When its node fails it goes to another, and gets every step that it missed.
 *
 * Its methods may be called from any thread, and none blocks.
 *
 * @param urls the nodes, as `ws://` or `wss://` addresses. It starts with the first.
 * @param token the JWT to sign in with, if there is no [refreshToken].
 * @param refreshToken gives a token: at the start, before one expires, and when a node has refused one. It must not block.
 * @param lastToken the one that [refreshToken] last gave in an earlier run. It says whose saved rows to show meanwhile.
 * @param store saves results and writes. Saved results show as stale at the next start, also with no network.
 * @param name takes the place of the URLs, to say which database the saved rows and writes are of.
 * @param keepClosed how many closed queries stay subscribed and saved, so that their screens open offline too.
 * @param writes the kinds of write by name. They need a [store].
 * @param writerClaims the claims that count for whose a write is, beside `iss` and `sub`, such as `app_metadata.tenant`. By default
 *   all do, but those of one sign-in. So they do for a token that lacks a listed one.
 * @param merge lets one step cover several commits. It saved 21% of the bytes, and is off because it hides single commits and made
 *   the p99 four times as long. Turn it on for a slow link or a very hot result. See journal/merge.md.
 * @param onEvent hears each event, in order. No later step is applied until it returns.
 */
public class Client(
    urls: List<String>,
    token: String? = null,
    refreshToken: (suspend () -> String)? = null,
    lastToken: String? = null,
    private val store: Store? = null,
    name: String = nameOf(urls),
    keepClosed: Int = 16,
    writes: Map<String, Write> = emptyMap(),
    writerClaims: Set<String>? = null,
    writeTimeoutMs: Long = 15_000,
    merge: Boolean = false,
    http: OkHttpClient = OkHttpClient(),
    private val onEvent: (Event) -> Unit = {},
) : AutoCloseable {
    init {
        require(!token.isNullOrEmpty() || refreshToken != null) { "no token: a client needs a JWT to sign in with" }
        require(writes.isEmpty() || store != null) { "writes need a store" }
        require(keepClosed >= 0 && writeTimeoutMs > 0) { "keepClosed is negative, or writeTimeoutMs is not positive" }
    }

    /** All of the client's state is used on this, by one coroutine at a time, so nothing needs a lock. */
    @OptIn(ExperimentalCoroutinesApi::class) // It is stable from version 1.9 on.
    private val dispatcher = Dispatchers.Default.limitedParallelism(1)
    internal val scope = CoroutineScope(SupervisorJob() + dispatcher)
    private val connection = Connection(this, forLinks(http), Nodes(urls), merge)
    internal val tokens = Tokens(scope, refreshToken, ::send)
    internal val results = Results(this, if (store == null) 0 else keepClosed)
    internal val freshness = Freshness(this)
    internal val waits = Waits(this)
    internal val shelf = store?.let { Shelf(this, it, digest(name)) }
    private val sender = Sender(this, writes, writeTimeoutMs)
    private val unsavedWrites = AtomicInteger()

    /** Why the client has ended. */
    internal var error: FanlightException? = null
        private set

    internal val link get() = connection.link

    public val outbox: Outbox = Outbox(this, store, digest(name), named = name != nameOf(urls), writes.keys, writerClaims)

    /** Where all of the client's results stand. It is zero until it has any. */
    public val position: Position get() = results.place.position

    private val watching = scope.launch {
        tokens.onClaims = {
            results.judgeOrigin()
            outbox.followClaims()
            scope.launch { shelf?.restore() }
        }
        if (!token.isNullOrEmpty()) tokens.set(token) else if (!lastToken.isNullOrEmpty()) tokens.assume(lastToken)
        connection.start()
        sender.start()
        launch(markingThread) { freshness.markWhileHeldUp() }
        freshness.watch()
    }

    /**
     * Starts a subscription. Its first result, or the database's error, arrives later.
     *
     * @param params the values of `$1`, `$2` and so on: texts, numbers, booleans, UUIDs, `java.time` values, bytes, null, or lists of them.
     * @param after a receipt or a position. The query is planned and answered only from there on.
     */
    public fun subscribe(sql: String, params: List<Any?> = emptyList(), after: String? = null): Subscription {
        val statement = Statement(sql, params.map(::parameter))
        val from = after?.let(Position::parse) ?: Position.ZERO
        return Subscription(this).also { post { results.open(it, statement, from, afterReceipt = after?.contains('.') == true) } }
    }

    /** Gives several of the client's results at one position, so that none shows a transaction which another lacks. */
    public fun together(vararg subscriptions: Subscription): Flow<List<Result>> =
        results.version.map { confined { subscriptions.map { it.result.value } } }
            .combine(freshness.overdue) { all, overdue -> if (overdue) all.map(Result::marked) else all }
            .distinctUntilChanged()

    /**
     * Returns when every result includes the write that a receipt names: see [RECEIPT_SQL]. It throws a [WriteException] if
     * the database has no such commit, or if the node cannot tell. It takes a position too, and then claims only that.
     */
    public suspend fun waitFor(write: String): Unit = confined { waits.await(write) }

    /**
     * Saves a write, and gives its id. It is sent when that is possible, also after a restart. Writes are saved in the order
     * of their calls, also if a caller is cancelled, as a screen is that closes.
     */
    public suspend fun write(name: String, args: String): String {
        unsavedWrites.incrementAndGet()
        return scope.async { outbox.add(name, args) }.apply { invokeOnCompletion { unsavedWrites.decrementAndGet() } }.await()
    }

    /** Replaces the token, also on the open connection. For another user, make another client. */
    public fun setToken(token: String) {
        require(token != "") { "no token: want a JWT" }
        post { if (error == null) tokens.set(token) }
    }

    /** Takes the client offline until [reconnect], and saves its results. They turn stale. */
    public fun disconnect(): Unit = post(::stop)

    /** Connects and sends at once, if the client is offline or waits to retry. Call it when the device wakes or changes networks. */
    public fun reconnect(): Unit = post {
        if (error != null) return@post
        freshness.judge()
        connection.start()
        sender.start()
    }

    /** Saves the results, and ends the client and its subscriptions. */
    override fun close() {
        shelf?.closing()
        post { end(closedError()) }
        if (unsavedWrites.get() > 0) outbox.closing()
    }

    /** Closes the client, and erases every user's saved rows. Writes are never dropped without a word: see [Unsent]. */
    public suspend fun signOut(unsent: Unsent = Unsent.KEEP_AND_THROW) {
        // It goes on if the caller is cancelled, as a screen is that closes at a sign-out.
        val left = scope.async {
            end(closedError())
            shelf?.eraseAll()
            if (store == null) 0 else outbox.leave(discard = unsent == Unsent.DISCARD)
        }.await()
        if (left > 0 && unsent != Unsent.KEEP) throw UnsentWritesException(left)
    }

    internal fun post(work: () -> Unit) {
        scope.launch { work() }
    }

    internal suspend fun <T> confined(work: suspend () -> T): T = withContext(dispatcher) { work() }

    /** Without a link it does nothing, because the next hello says it all again. */
    internal fun send(request: ByteArray): Boolean = link?.send(request) != null

    /** An exception of the listener is the application's own, and is reported as an uncaught one. */
    internal fun emit(event: Event) {
        runCatching { onEvent(event) }.onFailure { post { throw it } }
    }

    /** A revoked user's rows go at once, since no later token may ever come to be refused. */
    internal fun forgetRows() {
        results.dropRows()
        shelf?.eraseOwn()
    }

    internal fun fail(cause: FanlightException) {
        end(cause)
        shelf?.eraseOwn()
        emit(Event.Failed(cause))
    }

    private fun stop() {
        connection.stop()
        sender.stop()
        shelf?.save()
    }

    private fun end(cause: FanlightException) {
        if (error != null) return
        stop()
        error = cause
        watching.cancel()
        results.endAll(cause)
        waits.endAll(cause)
    }
}

private fun nameOf(urls: List<String>) = urls.sorted().joinToString(" ")

/** The client times its attempts and links itself. An open link would take one of a shared dispatcher's 64 places for good. */
private fun forLinks(http: OkHttpClient) = http.newBuilder()
    .dispatcher(Dispatcher())
    .connectTimeout(0, TimeUnit.SECONDS)
    .readTimeout(0, TimeUnit.SECONDS)
    .writeTimeout(0, TimeUnit.SECONDS)
    .callTimeout(0, TimeUnit.SECONDS)
    .build()
