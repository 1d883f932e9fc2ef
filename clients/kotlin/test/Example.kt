// The sample of docs/guide/kotlin.md. A test holds the two equal, and Scenario.kt runs it.

import fanlight.Answer
import fanlight.Client
import fanlight.FileStore
import fanlight.Result
import fanlight.Write
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.combine
import java.io.File

interface Api {
    val lastToken: String?

    suspend fun fetchToken(): String

    /** Gives the body of your server's answer. */
    suspend fun post(path: String, body: String, token: String, idempotencyKey: String): String
}

class Jobs(urls: List<String>, folder: File, api: Api) {
    private val finish: Write = { id, attempt -> Answer.parse(api.post("/finish", id, attempt.token, attempt.key)) }

    val client = Client(
        urls,
        refreshToken = api::fetchToken,
        lastToken = api.lastToken,
        store = FileStore(folder),
        writes = mapOf("finish" to finish),
    )

    private val saved = client.subscribe("SELECT id, title FROM jobs WHERE status = $1 ORDER BY id", listOf("open"))

    /** A job goes as soon as its write is saved, and comes back if that is refused. */
    val open: Flow<Result> = combine(saved.result, client.outbox.writes) { result, writes ->
        val finished = writes.filter { it.refusal == null }.map { it.args }.toSet()
        result.copy(rows = result.rows.filter { it["id"] !in finished })
    }

    suspend fun finish(id: Long) = client.write("finish", "$id")
}
