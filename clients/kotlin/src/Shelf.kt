package fanlight

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.Deferred
import kotlinx.coroutines.Job
import kotlinx.coroutines.async
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock
import kotlinx.coroutines.withTimeoutOrNull
import java.util.concurrent.atomic.AtomicLong

/** Saves all of a user's results as one value, at one position and with the claims that they are of. */
internal class Shelf(private val client: Client, private val store: Store, private val cluster: String) {
    /** Keeps saves and erasures in the order of their calls. */
    private val turn = Mutex()
    private var restoring: Deferred<Unit>? = null
    private var saving: Job? = null
    private var dirty = false
    private var savedAt = NEVER

    /** Until a node has served the client, the store knows as much as it does. */
    private var wasServed = false

    /** The prefixes of the users whose rows this client has read or saved. */
    private val users = mutableSetOf<String>()

    /** The count of [erasures] when the client was closed. */
    @Volatile
    private var closedAt: Long? = null

    /** Done when the next save is, while anybody waits for that. */
    private var nextSave: CompletableDeferred<Unit>? = null

    private fun prefixOf(claims: Claims) = "$ROWS${claims.user}-"

    private fun keyOf(claims: Claims) = prefixOf(claims) + cluster

    /** Reads the rows once, for the first claims that the client has. */
    suspend fun restore() {
        val claims = client.tokens.claims ?: return
        val reading = restoring ?: client.scope.async { read(claims) }.also { restoring = it }
        withTimeoutOrNull(RESTORE_LIMIT_MS) { reading.await() }
    }

    private suspend fun read(claims: Claims) {
        users.add(prefixOf(claims))
        val (place, results) = use { store.get(keyOf(claims))?.let { decode(it, claims) } } ?: return
        client.results.restore(place, claims, results)
        client.freshness.judge()
    }

    private fun decode(value: ByteArray, claims: Claims) = unseal(value) {
        if (string() != claims.context) return@unseal null
        Place(fixed64(), Position(uint()), int()) to list { Statement(string(), list(::cell)) to Held(table(), bytes()) }.toMap()
    }

    fun served() {
        if (wasServed) return
        wasServed = true
        client.scope.launch {
            delay(SPARE_RESTORED_MS)
            client.results.sparesRestored = false
        }
    }

    /** A position alone is saved now and then, to keep it within the nodes' history. */
    fun touch(onlyPosition: Boolean = false) {
        if (client.error != null || onlyPosition && now() - savedAt < IDLE_SAVE_EVERY_MS) return
        dirty = true
        if (saving?.isActive == true) return
        saving = client.scope.launch {
            while (dirty) {
                delay(savedAt + SAVE_EVERY_MS - now())
                save()?.join()
            }
        }
    }

    /** Takes the rows at once, and writes them in the background. A result that a migration holds up is left out. */
    fun save(): Job? {
        dirty = false
        val awaited = nextSave.also { nextSave = null }
        val claims = client.results.origin?.takeIf { wasServed && client.error == null } ?: return null.also { awaited?.complete(Unit) }
        users.add(prefixOf(claims))
        val place = client.results.place
        val results = client.results.all.mapNotNull { query -> query.held?.takeIf { it.frozenAt == null }?.let { query.statement to it } }.toMap()
        savedAt = now()
        return client.scope.launch {
            val saved = use {
                if (wasErased(keyOf(claims))) return@use
                store.put(keyOf(claims), encodeAll(claims, place, results))
                // Those under other URLs might be of this cluster, and would outlive a revoked row.
                removeAll(prefixOf(claims), except = keyOf(claims))
            }
            if (saved == null) use { store.remove(keyOf(claims)) }
            awaited?.complete(Unit)
        }
    }

    /** Returns once the store has rows that are no older than the present ones, or has none. */
    suspend fun awaitSave() {
        if (client.error != null) return
        val next = nextSave ?: CompletableDeferred<Unit>().also { nextSave = it }
        touch()
        next.await()
    }

    /** Any thread may call it. The last save follows in the background, where a successor's erasure can pass it. */
    fun closing() {
        closedAt = closedAt ?: erasures.get()
    }

    /** An erasure since the close may have been of another store, and then the key is still there. */
    private fun wasErased(key: String) = closedAt.let { it != null && it != erasures.get() } && key !in store.keys()

    private fun encodeAll(claims: Claims, place: Place, results: Map<Statement, Held>) = seal {
        string(claims.context)
        place(place)
        list(results.entries) { (statement, held) ->
            statement(statement)
            table(held.table)
            bytes(held.cursor)
        }
    }

    /** Follows a revocation, or the end of a client that gave up. By then the latest token may be nobody's. */
    fun eraseOwn() {
        val prefixes = users + listOfNotNull(client.tokens.claims, client.tokens.acceptedClaims).map(::prefixOf)
        client.scope.launch { use { prefixes.forEach(::erase) } }
    }

    /** Throws if the store fails. */
    suspend fun eraseAll() {
        // The saves that were launched before this take their turns first.
        client.scope.async { turn.withLock { onDisk { erase(ROWS) } } }.await()
    }

    private fun erase(prefix: String) {
        erasures.incrementAndGet()
        removeAll(prefix)
    }

    private fun removeAll(prefix: String, except: String = "") = store.keys().filter { it.startsWith(prefix) && it != except }.forEach(store::remove)

    private suspend fun <T> use(work: () -> T): T? = try {
        turn.withLock { onDisk(work) }
    } catch (error: Exception) {
        client.emit(Event.Unsaved(error))
        null
    }

    private companion object {
        /** Those of all clients. */
        val erasures = AtomicLong()

        const val ROWS = "rows-"
        const val SAVE_EVERY_MS = 1000
        const val IDLE_SAVE_EVERY_MS = 20_000
        const val RESTORE_LIMIT_MS = 3000L
        const val SPARE_RESTORED_MS = 10_000L
    }
}
