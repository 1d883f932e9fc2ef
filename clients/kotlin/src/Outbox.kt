package fanlight

import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Job
import kotlinx.coroutines.async
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.asStateFlow
import kotlinx.coroutines.flow.distinctUntilChanged
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.joinAll
import kotlinx.coroutines.launch
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock
import java.security.SecureRandom
import java.util.concurrent.CopyOnWriteArraySet

/** The writes of the client's user that have no receipt yet, or were refused. Its methods throw if the store fails. */
public class Outbox internal constructor(
    private val client: Client,
    private val store: Store?,
    private val cluster: String,
    named: Boolean,
    private val kinds: Set<String>,
    private val writerClaims: Set<String>?,
) {
    private val turn = Mutex()

    /** Writes under another name are of another database, and none of this client's business. */
    private val database = cluster.takeIf { named }

    /** The confirmed writes that still show, because a result stands still before them. */
    private val lacking = mutableSetOf<String>()

    /** Whether any confirmed write is kept. */
    private val keeps = MutableStateFlow(false)

    /** The keys of the confirmed writes for which the present link has answered. */
    private val vouched = mutableSetOf<String>()

    /** The others. A failover can lose a write and keep the history's name, so each link is asked about them. */
    private val doubted = MutableStateFlow(emptyList<Entry>())

    internal val doubts get() = doubted.value.isNotEmpty()

    /** Clients that were closed just before may still be saving writes. */
    private val predecessors = ArrayList(lastSaves)

    /** Those of the person [user] by their ids, with null for one that cannot be read. */
    private var entries = mutableMapOf<String, Entry?>()
    private var user: String? = null

    /** The last that had a sub. A provider may give a visitor's token before the application signs out. */
    private var lastWriter: Claims? = null
    private val shown = MutableStateFlow(emptyList<SavedWrite>())
    private val others = MutableStateFlow(0)

    /** The first write that waits, which is the only one that may be sent. */
    internal val first = MutableStateFlow<Entry?>(null)

    /** In the order of sending. At the start it is empty until [ready] returns. */
    public val writes: StateFlow<List<SavedWrite>> = shown.asStateFlow()

    /** How many more this user made under other claims or URLs, or that cannot be read. They are neither shown nor sent. */
    public val held: StateFlow<Int> = others.asStateFlow()

    public suspend fun ready(): Unit = edit {}

    /** Sends a refused write again, under a new key and after those that wait. */
    public suspend fun retry(id: String): Unit = edit { claims ->
        val entry = own(claims).find { it.write.id == id && it.write.refusal != null }
        if (entry != null) put(entry.copy(order = nextOrder(), key = newKey(claims), write = entry.write.copy(refusal = null, error = null)))
    }

    /** Erases a write. One that has been sent may have committed, or still commit. */
    public suspend fun discard(id: String): Unit = edit { claims -> if (own(claims).any { it.write.id == id }) remove(id) }

    /** Has the [held] writes shown and sent under the present claims and URLs. */
    public suspend fun adopt(): Unit = edit { claims ->
        for (entry in entries.values.filterNotNull().sortedBy { it.order }) put(entry.copy(owner = ownerOf(claims), database = database))
    }

    /** One that was made before the client ended is saved, even if its turn comes after that. */
    internal suspend fun add(name: String, args: String): String {
        client.error?.let { throw it }
        require(name in kinds) { "the client has no write named \"$name\"" }
        return edit { claims ->
            check(unsent().size < MAX_WRITES) { "the outbox is full: its limit is $MAX_WRITES writes" }
            val write = SavedWrite("$WRITES${claims.user}-${randomHex()}", name, args, System.currentTimeMillis())
            put(Entry(ownerOf(claims), nextOrder(), newKey(claims), write, database))
            write.id
        }
    }

    /** Takes an attempt's answer or error, unless the write has been discarded or the user has changed. */
    internal suspend fun settle(sent: Entry, answer: Answer?, error: Exception? = null, history: Long = client.results.place.history): Unit = edit {
        val entry = entries[sent.write.id]?.takeIf { it.key == sent.key } ?: return@edit
        when (answer) {
            is Answer.Applied -> {
                val position = client.position
                val confirmed = entry.copy(confirmedIn = history, confirmedAtMs = System.currentTimeMillis(), receipt = answer.receipt, dueAgain = false)
                entries[entry.write.id] = confirmed.copy(write = entry.write.copy(error = null))
                vouched.add(entry.key)
                if (client.results.heldUpBefore(position)) lacking.add(entry.write.id)
                client.scope.launch { runCatching { noteInStore(entry.write.id, position) } } // Otherwise the next start sends it again.
            }
            is Answer.Refused -> {
                val refused = entry.copy(write = entry.write.copy(refusal = answer.copy(receipt = null), error = null), confirmedIn = 0)
                // Only sending makes room in a full store, so that must go on. At the next start the server refuses it again.
                runCatching { put(refused) }.onFailure { entries[entry.write.id] = refused }
            }
            null -> entries[entry.write.id] = entry.copy(write = entry.write.copy(error = error))
        }
    }

    /** The store takes a write for done only once its rows have it. */
    private suspend fun noteInStore(id: String, position: Position) {
        client.results.version.first { !client.results.heldUpBefore(position) }
        lacking.remove(id)
        publish()
        client.shelf?.awaitSave()
        turn.withLock { entries[id]?.takeIf { it.confirmedIn != 0L }?.let { entry -> runCatching { put(entry) }.onFailure { remove(id) } } }
    }

    /** A failover can lose a commit that a node has seen. So a write is kept for a while, and is due again in another history. */
    internal suspend fun tendConfirmed(): Nothing = coroutineScope {
        launch {
            client.results.version.map { client.results.place.history }.distinctUntilChanged().collect {
                publish()
                if (client.link?.served == true) markDueAgain { !isDone(it) }
            }
        }
        launch { while (true) vouchFor(doubted.first { it.isNotEmpty() }) }
        forgetOutlasted()
    }

    /** Hears that another link serves the client. */
    internal fun doubtConfirmed() {
        vouched.clear()
        publish()
    }

    /** A failover loses the end of the log, so the last answers for all. */
    private suspend fun vouchFor(kept: List<Entry>) {
        val lost = try {
            client.waits.await(kept.last().receipt ?: "0/0", pastMigrations = false)
            emptyList()
        } catch (error: WriteException) {
            if (error.lost) kept.map { it.receipt } else emptyList()
        }
        markDueAgain { it.receipt in lost || !isDone(it) }
        kept.mapTo(vouched) { it.key }
        publish()
    }

    /** A sign-out, or a start with no signal, would take them for done. */
    private suspend fun markDueAgain(which: (Entry) -> Boolean): Unit = turn.withLock {
        for (entry in entries.values.filterNotNull().filter { it.confirmedIn != 0L && !it.dueAgain && which(it) }) {
            val due = entry.copy(dueAgain = true)
            runCatching { put(due) }.onFailure { entries[due.write.id] = due }
        }
        publish()
    }

    private suspend fun forgetOutlasted(): Nothing {
        while (true) {
            keeps.first { it }
            val (seen, kept) = now() to entries.values.filterNotNull().filter(::isDone)
            while (!client.freshness.covers(seen + KEPT_MS) || doubted.value.isNotEmpty()) delay(LOOK_EVERY_MS)
            runCatching { edit { for (entry in kept) if (entries[entry.write.id] == entry && isDone(entry) && entry.write.id !in lacking) remove(entry.write.id) } }
        }
    }

    /** While results are stale a failover may be under way, and a later write could pass one that it has lost. */
    internal suspend fun awaitTurn() {
        client.results.version.first { !keeps.value || client.freshness.leftMs > 0 }
        doubted.first { it.isEmpty() }
    }

    /** After a day the server may have forgotten a write's key, and would apply it twice. */
    private fun isKept(entry: Entry) = System.currentTimeMillis() - entry.confirmedAtMs <= REPEATED_WITHIN_MS

    private fun isDone(entry: Entry) = entry.confirmedIn != 0L &&
        (!isKept(entry) || !entry.dueAgain && client.results.place.history in setOf(0L, entry.confirmedIn))

    internal fun isFirst(entry: Entry): Boolean {
        publish()
        return first.value == entry
    }

    private fun unsent() = entries.filterValues { it == null || !isDone(it) }

    /** Gives how many are left. If the client never knew its user, those of all count. */
    internal suspend fun leave(discard: Boolean): Int {
        predecessors.joinAll()
        val writer = lastWriter ?: return onDisk { store().keys().count { it.startsWith(WRITES) } }
        return edit(writer) {
            // One that was saved under no name may be another database's.
            val ours = entries.filterValues { it == null || it.database == database || owns(writer, it) }.keys
            for (id in ours - if (discard) emptySet() else unsent().keys) remove(id)
            ours.count { it in entries }
        }
    }

    /** Any thread may call it, after the last [add]. A write that still waits for a first token is never saved. */
    internal fun closing() {
        val saving = client.scope.launch { if (client.tokens.claims != null) turn.withLock {} }
        lastSaves.add(saving)
        saving.invokeOnCompletion { lastSaves.remove(saving) }
    }

    private fun ownerOf(claims: Claims) = digest(listOf(cluster, claims.writer(writerClaims)))

    private fun ownersOf(claims: Claims) = listOfNotNull(ownerOf(claims), claims.earlierWriter(writerClaims)?.let { digest(listOf(cluster, it)) })

    internal fun owns(claims: Claims, entry: Entry) = entry.owner in ownersOf(claims)

    /** The last user's writes go out of sight at once. */
    internal fun followClaims() {
        lastWriter = client.tokens.claims?.takeIf { it.sub != null } ?: lastWriter
        publish()
        if (store != null && kinds.isNotEmpty()) client.scope.launch { runCatching { ready() } } // The sender reads again if this fails.
    }

    /**
     * The work is for whoever is the user at the call, also if another has come by its turn. It takes its place in the
     * line before it waits for a first token, or a call that came with that token would pass it.
     */
    private suspend fun <T> edit(writer: Claims? = null, work: suspend (Claims) -> T): T = client.confined {
        val known = client.scope.async(start = CoroutineStart.UNDISPATCHED) {
            if (client.tokens.claims == null) {
                client.tokens.ensure()
                client.error?.let { throw it } // A token that comes after a sign-out may be the next user's.
            }
            writer ?: checkNotNull(client.tokens.claims)
        }
        turn.withLock {
            val claims = known.await()
            try {
                if (user != claims.user) load(claims.user)
                work(claims)
            } finally {
                publish()
            }
        }
    }

    private fun store() = checkNotNull(store) { "writes need a store" }

    private suspend fun load(person: String) {
        predecessors.joinAll()
        entries = onDisk {
            val ids = store().keys().filter { it.startsWith("$WRITES$person-") }
            ids.mapNotNull { id -> read(id)?.let { id to Entry.decode(id, it) } }
                .filter { (_, entry) -> (entry?.database ?: database) == database }
                .toMap(mutableMapOf())
        }
        user = person
    }

    /** One value that a working store cannot give must not stop all others, so it counts as damaged. */
    private fun read(id: String): ByteArray? {
        repeat(READ_TRIES) {
            runCatching { return store().get(id) }
            store().get(WRITES) // If the whole store fails, so does the load, which is then repeated.
        }
        return ByteArray(0)
    }

    private suspend fun put(entry: Entry) {
        onDisk { store().put(entry.write.id, entry.encode()) }
        entries[entry.write.id] = entry
    }

    private suspend fun remove(id: String) {
        onDisk { store().remove(id) }
        entries.remove(id)
    }

    private fun own(claims: Claims): List<Entry> {
        val owners = ownersOf(claims)
        return entries.values.filterNotNull().filter { it.owner in owners }.sortedBy { it.order }
    }

    private fun publish() {
        val claims = client.tokens.claims?.takeIf { it.user == user }
        val own = claims?.let(::own).orEmpty()
        shown.value = own.filter { !isDone(it) || it.write.id in lacking }.map { it.write }
        others.value = if (claims == null) 0 else unsent().size - own.count { !isDone(it) }
        keeps.value = own.any(::isDone)
        doubted.value = own.filter { isDone(it) && isKept(it) && it.key !in vouched }
        first.value = own.find { it.write.refusal == null && !isDone(it) }?.let { it.copy(write = it.write.copy(error = null), dueAgain = false) }
    }

    /** The clock puts it after those that cannot be read just now. */
    private fun nextOrder() = maxOf(entries.values.maxOfOrNull { it?.order ?: 0 } ?: 0, System.currentTimeMillis()) + 1

    /** Every key of one user begins alike, so that a server can turn away one that comes with the next user's cookie. */
    private fun newKey(claims: Claims) = sha256(checkNotNull(claims.sub) { "a write needs a token with a sub" }.toByteArray()).take(32) + "-" + randomHex()

    private companion object {
        const val WRITES = "write-"
        const val MAX_WRITES = 2000
        const val READ_TRIES = 5

        /** How long the client must stay live in a write's history before the write is forgotten. */
        const val KEPT_MS = 60_000
        const val REPEATED_WITHIN_MS = 24 * 60 * 60 * 1000L
        const val LOOK_EVERY_MS = 10_000L
        val random = SecureRandom()
        val lastSaves = CopyOnWriteArraySet<Job>()

        fun randomHex() = ByteArray(16).also(random::nextBytes).toHexString()
    }
}
