// Uses the jar on a cluster, for clients/kotlin_test.go. That is the application's server, and has made the tables.
@file:JvmName("Scenario")

import fanlight.Answer
import fanlight.Change
import fanlight.Client
import fanlight.Event
import fanlight.FileStore
import fanlight.Result
import fanlight.State
import fanlight.Subscription
import fanlight.Unsent
import fanlight.UnsentWritesException
import fanlight.Write
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.onEach
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import kotlinx.coroutines.withTimeoutOrNull
import java.io.File
import java.net.HttpURLConnection
import java.net.URL
import java.util.concurrent.CopyOnWriteArrayList
import kotlin.random.Random
import kotlin.system.exitProcess
import kotlin.time.Duration.Companion.minutes
import kotlin.time.measureTime
import kotlin.time.measureTimedValue

private const val OWN_JOBS = "SELECT id, title FROM jobs ORDER BY id"

private fun <T> expect(got: T, want: T) = check(got == want) { "got $got, want $want" }

private fun Result.titles() = rows.map { it["title"] }

private suspend fun Subscription.live() = result.first { it.state == State.LIVE || it.error != null }.also { expect(it.error, null) }

private class Field(val urls: List<String>, val server: String, val root: File) {
    suspend fun post(path: String, body: String, token: String = "", key: String = "") = withContext(Dispatchers.IO) {
        with(URL(server + path).openConnection() as HttpURLConnection) {
            doOutput = true
            setRequestProperty("Authorization", token)
            setRequestProperty("Idempotency-Key", key)
            outputStream.use { it.write(body.toByteArray()) }
            inputStream.use { String(it.readBytes()) }
        }
    }

    suspend fun token(user: String, claims: String = "") = post("/token", """{"sub": "$user", "role": "authenticated"$claims}""")

    suspend fun commit(sql: String) = (Answer.parse(post("/sql", sql)) as Answer.Applied).receipt

    /** With no network, the request for a token hangs. */
    fun offline(folder: File, lastToken: String, writes: Map<String, Write> = emptyMap()) =
        Client(urls, refreshToken = { awaitCancellation() }, lastToken = lastToken, store = FileStore(folder), writes = writes)

    suspend fun time(rows: Int) = Client(urls, token("ann")).use { client ->
        client.subscribe("SELECT 1").live()
        val (items, loading) = measureTimedValue { client.subscribe("SELECT * FROM items WHERE id <= $1 ORDER BY n, id", listOf(rows)).also { it.live() } }
        val total = client.subscribe("SELECT sum(n) FROM items WHERE id <= $1", listOf(rows)).also { it.live() }
        val steps = List(30) { step ->
            val before = items.result.value.rows
            measureTime {
                commit("UPDATE items SET n = n + 1 WHERE id = ${1 + step * 7 % rows}")
                items.result.first { it.rows != before }
            }.also {
                val (list, sum) = client.together(items, total).first()
                expect(list.rows.sumOf { it.long("n") ?: 0 }, sum.rows.single().long("sum"))
            }
        }
        expect(items.result.value.rows.size, rows)
        println("$rows rows: first result in $loading, median step ${steps.sorted()[steps.size / 2]}")
    }

    suspend fun parameters() = Client(urls, token("ann")).use { client ->
        val params = listOf(listOf("a\"\\,", null, "NULL"), byteArrayOf(0, -1), java.time.Instant.EPOCH, true, null)
        val row = client.subscribe("SELECT ($1::text[])[1], ($1::text[])[2], ($1::text[])[3], $2::bytea, $3::timestamptz, $4::bool, $5::int", params).live().rows.single()
        expect(row.cells, listOf("a\"\\,", null, "NULL", "\\x00ff", "1970-01-01 00:00:00+00", "t", null))
        val times = listOf(java.time.ZonedDateTime.parse("2027-01-10T12:00+01:00[Europe/Paris]"), java.time.Duration.ofMinutes(90))
        expect(client.subscribe("SELECT $1::timestamptz + $2::interval", times).live().rows.single().cells, listOf("2027-01-10 12:30:00+00"))
        expect(client.subscribe("SELEC").result.first { it.error != null }.error?.code, "42601")
    }

    suspend fun savedRows() {
        val folder = File(root, "rows")
        val ann = token("ann", """, "tenant": 9007199254740993""")
        Client(urls, ann, store = FileStore(folder)).use { client ->
            client.subscribe(OWN_JOBS).apply { live() }.close() // A closed query is saved too.
            while (offline(folder, ann).use { showsWithin(it.subscribe(OWN_JOBS)) } == null) delay(50)
        }
        for (other in listOf(token("bob"), token("ann", """, "tenant": 9007199254740992"""), token("ann"), "no JWT")) {
            offline(folder, other).use { expect(showsWithin(it.subscribe(OWN_JOBS)), null) }
        }

        val receipt = commit("UPDATE jobs SET title = 'Boiler again' WHERE id = 1")
        val (network, events) = CompletableDeferred<String>() to CopyOnWriteArrayList<Event>()
        val client = Client(urls, refreshToken = { network.await() }, lastToken = ann, store = FileStore(folder), onEvent = { events.add(it) })
        val jobs = client.subscribe(OWN_JOBS)
        expect(jobs.ready().let { it.state to it.titles() }, State.STALE to listOf("Boiler", "Pump"))
        network.complete(ann)
        client.waitFor(receipt)
        expect(jobs.live().titles(), listOf("Boiler again", "Pump"))
        expect(events.filterIsInstance<Event.Step>().flatMap { it.changes }.map { it.kind }, listOf(Change.Kind.UPDATE))

        // Another user's token takes the rows away with no node's help.
        client.disconnect()
        client.setToken(token("bob"))
        jobs.result.first { it.state == State.LOADING }
        client.reconnect()
        jobs.result.onEach { check("Pump" !in it.titles()) }.first { it.titles() == listOf("Roof") }
        client.signOut()
        expect(FileStore(folder).keys(), emptyList())
    }

    /** Gives null if no rows come soon. Those that do must be stale. */
    private suspend fun showsWithin(subscription: Subscription) =
        withTimeoutOrNull(200) { subscription.ready() }?.also { expect(it.state, State.STALE) }

    suspend fun manual() {
        val (ann, network) = token("ann") to CompletableDeferred<Unit>()
        val api = object : Api {
            override val lastToken = ann

            override suspend fun fetchToken() = ann

            override suspend fun post(path: String, body: String, token: String, idempotencyKey: String) =
                network.await().let { this@Field.post(path, body, token, idempotencyKey) }
        }
        val jobs = Jobs(urls, File(root, "manual"), api)
        jobs.open.first { it.rows.size == 2 }
        jobs.finish(2)
        jobs.finish(3) // It is Bob's.
        jobs.open.first { it.rows.size == 1 }
        network.complete(Unit)
        val refused = jobs.client.outbox.writes.first { it.size == 1 && it[0].refusal != null }.single()
        expect(refused.args to refused.refusal?.message, "3" to "not yours")
        expect(jobs.open.first().rows.size, 1)
        expect((runCatching { jobs.client.signOut() }.exceptionOrNull() as? UnsentWritesException)?.count, 1)
        jobs.client.signOut(Unsent.DISCARD)
        expect(FileStore(File(root, "manual")).keys(), emptyList())
    }

    /** A provider may give a visitor's token before the sign-out, or none at all. */
    suspend fun signOutAsNobody() {
        val (folder, ann) = File(root, "nobody") to token("ann")
        val writes = mapOf<String, Write>("note" to { _, _ -> awaitCancellation() })
        suspend fun Client.unsent() = (runCatching { signOut() }.exceptionOrNull() as? UnsentWritesException)?.count
        offline(folder, ann, writes).run {
            write("note", "unsent")
            setToken(post("/token", """{"role": "anon"}"""))
            expect(unsent(), 1)
            expect(offline(folder, "", writes).unsent(), 1)
            signOut(Unsent.DISCARD)
        }
        expect(FileStore(folder).keys(), emptyList())
    }

    /** The second write is made just as the first token comes, and the third by a screen that closes at once. */
    suspend fun unawaitedWrites() = coroutineScope {
        val (ann, network) = token("ann") to CompletableDeferred<() -> Unit>()
        val writes = mapOf<String, Write>("note" to { _, _ -> awaitCancellation() })
        Client(urls, refreshToken = { network.await()().let { ann } }, store = FileStore(File(root, "unawaited")), writes = writes).use { client ->
            fun start(text: String) = launch(start = CoroutineStart.UNDISPATCHED) { client.write("note", text) }
            val first = start("first")
            network.complete { start("second") }
            first.join()
            start("third").cancel()
            client.write("note", "fourth")
            expect(client.outbox.writes.value.map { it.args }, listOf("first", "second", "third", "fourth"))
        }
    }

    /** Each write waits for the one before it to reach the disk, and the sign-out comes meanwhile. */
    suspend fun writesBeforeTheEnd() = coroutineScope {
        val (folder, ann) = File(root, "ending") to token("ann")
        val (writes, notes) = mapOf<String, Write>("note" to { _, _ -> awaitCancellation() }) to List(20) { "$it" }
        offline(folder, ann, writes).run {
            for (note in notes) this@coroutineScope.launch(start = CoroutineStart.UNDISPATCHED) { write("note", note) }.cancel()
            signOut(Unsent.KEEP)
            check(runCatching { write("note", "too late") }.isFailure) { "a closed client took a write" }
        }
        offline(folder, ann, writes).use { next ->
            next.outbox.ready()
            expect(next.outbox.writes.value.map { it.args }, notes)
        }
    }

    /** Two users share a device, and a server that fails at random. */
    suspend fun outbox(seed: Int) {
        val (folder, random) = File(root, "outbox-$seed") to Random(seed)
        val note: Write = { args, attempt -> Answer.parse(post("/note", args, attempt.token, attempt.key)) }
        val writes = mapOf("note" to note)
        val made = mapOf("ann" to mutableListOf<String>(), "bob" to mutableListOf())
        fun online(token: String) = Client(urls, token, store = FileStore(folder), writes = writes, writeTimeoutMs = 500)
        suspend fun signIn(user: String) = token(user, """, "sid": ${random.nextInt()}""")
        repeat(8) {
            var user = made.keys.random(random)
            val client = if (random.nextInt(3) == 0) offline(folder, signIn(user), writes) else online(signIn(user))
            repeat(8) {
                when (random.nextInt(8)) {
                    0 -> client.disconnect()
                    1 -> client.reconnect()
                    2 -> client.setToken(signIn(made.keys.random(random).also { user = it }))
                    3 -> delay(random.nextLong(100))
                    else -> made.getValue(user).run { add("$user-$size".also { client.write("note", it) }) }
                }
                client.outbox.ready()
                check(client.outbox.writes.value.all { it.args.startsWith(user) }) { "$user sees ${client.outbox.writes.value}" }
            }
            client.signOut(Unsent.KEEP)
        }
        offline(folder, token("ann", """, "tenant": 2"""), writes).run {
            write("note", "held")
            signOut(Unsent.KEEP)
        }
        for ((user, notes) in made) {
            val client = online(signIn(user))
            client.outbox.ready()
            client.outbox.writes.first { it.isEmpty() }
            expect(client.outbox.held.value, if (user == "ann") 1 else 0)
            if (user == "ann") client.outbox.adopt().also { notes.add("held") }
            client.outbox.writes.first { it.isEmpty() }
            expect(client.subscribe("SELECT body FROM notes WHERE author = $1 ORDER BY n", listOf(user)).live().rows.map { it["body"] }, notes)
            client.signOut()
        }
        commit("DELETE FROM notes")
    }
}

fun main(args: Array<String>) {
    val outcome = runCatching {
        runBlocking {
            withTimeout(4.minutes) {
                with(Field(listOf(args[0]), args[1], File(args[2]))) {
                    parameters()
                    savedRows()
                    manual()
                    signOutAsNobody()
                    unawaitedWrites()
                    writesBeforeTheEnd()
                    for (seed in 1..args[3].toInt()) outbox(seed)
                    time(10)
                    time(10_000)
                }
            }
        }
    }
    outcome.exceptionOrNull()?.printStackTrace()
    exitProcess(if (outcome.isSuccess) 0 else 1)
}
