package fanlight

import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.launch
import java.util.concurrent.ConcurrentHashMap

internal fun closedError() = FanlightException("08003", "it has been closed")

/** A client's subscriptions, which move together from one position to the next. */
internal class Results(private val client: Client, private val keepClosed: Int) {
    @Volatile
    var place = Place()
        private set

    /** Whose the rows are. */
    var origin: Claims? = null
        private set

    /** Rises once all of a change is on show. */
    val version = MutableStateFlow(0L)

    private val byId = LinkedHashMap<Long, LiveQuery>()
    private var lastId = 0L

    /** The one thing here that any thread may read. */
    val open: MutableSet<Subscription> = ConcurrentHashMap.newKeySet()

    /** The last id that was given out when closed queries last gave way. */
    private var roomMadeAt = 0L

    /** Those with no subscription, oldest first. */
    private val closed = ArrayDeque<LiveQuery>()

    /** Set until the application has had time to open the queries that were restored. */
    var sparesRestored = false
        set(value) {
            field = value
            trim()
        }

    /** An `after` may then be a position of the last history, and is no longer sent. */
    private var leftHistory = false

    val all: Collection<LiveQuery> get() = byId.values

    fun open(subscription: Subscription, statement: Statement, after: Position, afterReceipt: Boolean) {
        // Only a screen that is open already may go on with the rows of earlier claims until the node has answered.
        if (origin?.context != client.tokens.claims?.context) closed.filter { it.statement == statement }.forEach(::forget)
        val kept = closed.find { after == Position.ZERO && it.statement == statement }?.also(closed::remove)
        val query = kept ?: LiveQuery(statement, if (leftHistory) Position.ZERO else after, afterReceipt)
        query.subscription = subscription
        subscription.query = query
        open.add(subscription)
        val error = client.error
        if (error != null) return end(query, error)
        if (kept == null) request(query)
        publish(listOf(query))
    }

    fun close(subscription: Subscription) {
        val query = subscription.query ?: return
        subscription.query = null
        query.subscription = null
        open.remove(subscription)
        subscription.shown.value = Result(State.ERROR, error = closedError())
        if (query.held != null && keepClosed > 0 && closed.none { it.statement == query.statement }) closed.add(query) else forget(query)
        trim()
        version.value++
        client.waits.judge()
    }

    private fun trim() {
        while (closed.size > keepClosed && !sparesRestored) forget(closed.first())
    }

    private fun forget(query: LiveQuery) {
        if (byId.remove(query.id) != null) client.send(Requests.unsubscribe(query.id))
        closed.remove(query)
        query.retry?.cancel()
        query.held = null
        client.shelf?.touch()
    }

    private fun end(query: LiveQuery, error: FanlightException) {
        byId.remove(query.id)
        forget(query)
        query.subscription?.run {
            this.query = null
            open.remove(this)
            shown.value = Result(State.ERROR, error = error)
        }
    }

    fun endAll(error: FanlightException) {
        for (query in all.toList()) end(query, error)
        version.value++
    }

    /** Asks for a first result. It takes a new id each time, since a connection's ids must rise. */
    private fun request(query: LiveQuery) {
        byId.remove(query.id)
        query.id = ++lastId
        query.retry = null
        byId[query.id] = query
        client.send(Requests.subscribe(query.id, query.statement, query.after))
    }

    private fun restart(query: LiveQuery) {
        forget(query)
        if (query.subscription != null) request(query)
    }

    /** A first result holds every commit before its request all the same. */
    private fun dropAfter(query: LiveQuery) {
        query.after = Position.ZERO
        if (query.retry == null) restart(query)
    }

    private fun leaveHistory() {
        leftHistory = true
        client.waits.interrupt()
        all.filter { it.after > place.position }.forEach(::dropAfter)
    }

    /** Answers the queries that wait for a lost write, and ends those that wait for a lost position. */
    fun passLostPositions(isLost: (LiveQuery) -> Boolean) {
        for (query in all.filter { it.after > place.position && isLost(it) }) {
            if (query.afterReceipt) {
                dropAfter(query)
            } else {
                client.send(Requests.unsubscribe(query.id))
                reject(Item.End(query.id, WriteException(lost = false)))
            }
        }
    }

    /**
     * The one rule of whose rows show. They are of the latest token's claims, or a node is about to say what new claims
     * of the same holder change.
     */
    private fun mayShow(rows: Claims?): Boolean {
        val viewer = client.tokens.claims
        return rows?.context == viewer?.context || client.link?.served == true && rows?.holder == viewer?.holder
    }

    /** Drops the rows if they may not show. Results that are on their way have ids that no longer count. */
    fun judgeOrigin() {
        if (origin != null && !mayShow(origin)) dropRows()
    }

    fun dropRows() {
        origin = null
        for (query in all.toList()) restart(query)
        publish(all)
    }

    /** Takes saved results, unless a node has served the client. */
    fun restore(saved: Place, claims: Claims, results: Map<Statement, Held>) {
        if (place.history != 0L || client.link != null || client.error != null || !mayShow(claims)) return
        place = saved
        origin = claims
        sparesRestored = true
        for ((statement, held) in results) {
            val open = all.filter { it.statement == statement && it.after == Position.ZERO }
            for (query in open.ifEmpty { listOf(LiveQuery(statement).also(closed::add).also(::request)) }) {
                query.held = held
                query.history = saved.history
            }
        }
        publish(all)
    }

    /** Tells a new link all that the client holds and wants. */
    fun greet(token: String, merge: Boolean, wantReset: Boolean) {
        val (held, loading) = all.partition { it.held != null }
        client.send(Requests.hello(token, merge, place, held.size))
        for (query in held) {
            val rows = checkNotNull(query.held)
            client.send(Requests.resume(query.id, query.statement, if (wantReset) ByteArray(0) else rows.cursor, rows.table))
        }
        for (query in loading) if (query.retry == null) request(query)
    }

    fun renewCursor(record: Record.Cursor) {
        byId[record.id]?.run { held = held?.let { Held(it.table, record.cursor, it.frozenAt) } }
    }

    /** Applies all of a step, or throws a [Violation] and applies none of it. */
    fun advance(step: Record.Advance) {
        val outcomes = LinkedHashMap<LiveQuery, Pair<Item, Held?>>()
        for (item in step.items) {
            val query = byId[item.id] ?: continue // It has been closed.
            if (outcomes.put(query, item to outcome(query, item, step.place)) != null) throw Violation("a step names a subscription twice")
        }
        val enters = step.place.history != place.history
        val leaves = enters && place.history != 0L
        if (leaves && all.any { it.held != null && it !in outcomes }) throw Violation("the history changed with no reset of a subscription")
        place = step.place
        origin = client.tokens.acceptedClaims
        if (!mayShow(origin)) {
            // It was computed for the token before. The answers to this are for the next.
            origin = null
            for (query in all.filter { it.held != null || it in outcomes }) restart(query)
            return publish(all)
        }
        val changes = outcomes.mapNotNull { (query, outcome) -> if (byId[query.id] === query) apply(query, outcome.first, outcome.second) else null }
        if (outcomes.isNotEmpty() || enters) publish(outcomes.keys)
        client.shelf?.touch(onlyPosition = outcomes.isEmpty())
        if (leaves) leaveHistory()
        if (changes.isNotEmpty()) client.emit(Event.Step(place.position, changes, place.commitMicros / 1000, step.first, step.replayed))
    }

    /** Ends a subscription that the node turned down without a step. */
    fun reject(item: Item.End) {
        val query = byId[item.id] ?: return
        val change = apply(query, item, null) ?: return
        publish(listOf(query))
        client.emit(Event.Step(place.position, listOf(change)))
    }

    private fun outcome(query: LiveQuery, item: Item, to: Place): Held? {
        val held = query.held?.takeIf { to.history == place.history }
        return when (item) {
            is Item.End -> null
            is Item.Reset -> Held(item.table, item.cursor)
            is Item.Stale -> held?.let { Held(it.table, it.cursor, it.frozenAt ?: place.position) } ?: throw Violation("a stale item has no result")
            is Item.Update -> {
                if (held == null || held.frozenAt != null || to.position <= place.position) throw Violation("an update does not fit its result")
                Held(held.table.edited(item.edits), held.cursor)
            }
        }
    }

    /** An item that says nothing new to the application gives no change. */
    private fun apply(query: LiveQuery, item: Item, held: Held?): Change? {
        val wasFrozen = query.held?.frozenAt != null
        val madeRoom = item is Item.End && makeRoom(query, item.error)
        query.held = held
        var reason: String? = null
        val kind = when (item) {
            is Item.Update -> Change.Kind.UPDATE
            is Item.Stale -> Change.Kind.STALE.takeUnless { wasFrozen }
            is Item.End -> if (madeRoom) Change.Kind.REFUSED.also { request(query) } else refuseOrEnd(query, item.error)
            is Item.Reset -> {
                // After a refusal, the node takes it for new.
                reason = if (item.reason == "initial" && query.history != 0L && query.history != place.history) "history" else item.reason
                query.history = place.history
                query.after = Position.ZERO
                Change.Kind.RESET
            }
        }
        return Change(query.subscription ?: return null, kind ?: return null, reason)
    }

    /** Closed queries must not cost an open one its place. Gives whether that should ask again. */
    private fun makeRoom(query: LiveQuery, error: FanlightException): Boolean {
        val crowded = error.code == NODE_FULL || error.code == OVER_LIMIT && sharedLimit.containsMatchIn(error.message.orEmpty())
        if (query.subscription == null || !crowded) return false
        // One that was asked before the last ones went has yet to try the room that they left.
        if (query.held == null && query.id <= roomMadeAt) return true
        if (closed.isEmpty()) return false
        closed.take((closed.size + 1) / 2).forEach(::forget)
        roomMadeAt = lastId
        return true
    }

    private fun refuseOrEnd(query: LiveQuery, error: FanlightException): Change.Kind {
        if (error.retryAfterMs == 0L || query.subscription == null) {
            end(query, error)
            return Change.Kind.END
        }
        query.retry = client.scope.launch {
            delay(error.retryAfterMs)
            request(query)
        }
        return Change.Kind.REFUSED
    }

    fun publish(queries: Collection<LiveQuery>) {
        val fresh = client.freshness.leftMs > 0
        for (query in queries.toList()) {
            val held = query.held
            query.subscription?.takeIf { it.query === query }?.shown?.value = when (held) {
                null -> Result(State.LOADING)
                else -> Result(if (fresh && held.frozenAt == null) State.LIVE else State.STALE, held.table.rows, held.table.columns)
            }
        }
        version.value++
    }

    /** Whether an open result stands still before a position, as one does whose table is being copied. */
    fun heldUpBefore(position: Position) = all.any { it.subscription != null && (it.held?.frozenAt ?: position) < position }

    private companion object {
        const val NODE_FULL = "53000"
        const val OVER_LIMIT = "54000"
        val sharedLimit = Regex("^the (limit is|user's queries) ")
    }
}
