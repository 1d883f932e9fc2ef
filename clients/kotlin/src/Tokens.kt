package fanlight

import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import java.io.IOException

internal const val BAD_TOKEN = "28000"

internal val FanlightException.isRevocation get() = code == BAD_TOKEN && message?.endsWith("token was revoked") == true

/** The token to sign in with, and what nodes have said of it. */
internal class Tokens(private val scope: CoroutineScope, private val source: (suspend () -> String)?, private val send: (ByteArray) -> Boolean) {
    /** It is empty while there is none that is worth sending. */
    var current = ""
        private set

    /** Those of the latest token, also after its refusal. They say whose rows may show. */
    var claims: Claims? = null
        private set

    /** Those that the link's steps are computed for. */
    var acceptedClaims: Claims? = null
        private set

    var onClaims: () -> Unit = {}
    var refusals = 0

    private var setAt = NEVER
    private var fetch: CompletableDeferred<Unit>? = null
    private var lateFetches = 0

    /** Those that the link was given and has not accepted, oldest first. */
    private val unanswered = ArrayDeque<String>()

    /** The one that a refusal is known to be about: the hello's, or the last that was accepted. */
    private var judged = ""
    private var accepted = ""
    private var refused = ""
    private var refusedAt = NEVER

    val canRefresh get() = source != null

    /** Takes the claims of a token from an earlier run, which is never sent. */
    fun assume(token: String) {
        val before = claims?.context
        claims = Claims(token)
        if (claims?.context != before) onClaims()
    }

    /** It outranks a token that is still being fetched, which may be another user's. */
    fun set(token: String) {
        fetch?.complete(Unit)
        if (token == current) return
        current = token
        setAt = now()
        if (send(Requests.refresh(token))) unanswered.add(token)
        assume(token)
    }

    fun forHello(): String {
        judged = current
        acceptedClaims = null
        unanswered.clear()
        unanswered.add(current)
        return current
    }

    fun accept() {
        judged = unanswered.removeFirstOrNull() ?: return
        accepted = judged
        acceptedClaims = Claims(judged)
    }

    suspend fun ensure() {
        if (current == "") refresh()
    }

    /** Callers share one fetch. It does not rely on the application to heed a cancellation. */
    suspend fun refresh() {
        val ask = source ?: throw FanlightException(BAD_TOKEN, "no token: a client needs a JWT to sign in with")
        (fetch?.takeIf { it.isActive } ?: startFetch(ask)).await()
    }

    private fun startFetch(ask: suspend () -> String): CompletableDeferred<Unit> {
        val done = CompletableDeferred<Unit>()
        fetch = done
        val asking = scope.launch {
            try {
                val token = ask().also { check(it != "") { "it is empty" } }
                if (!done.isActive) return@launch
                lateFetches = 0
                set(token)
            } catch (error: Throwable) {
                done.completeExceptionally(IOException("get a token: $error", error))
            }
        }
        val limit = scope.launch {
            delay(FETCH_LIMIT_MS shl minOf(lateFetches, 2))
            lateFetches++
            done.completeExceptionally(IOException("get a token: there was no answer in time"))
        }
        done.invokeOnCompletion {
            asking.cancel()
            limit.cancel()
        }
        return done
    }

    /** Whether another token may mend the error that ended a link. If so, the next link has one. */
    fun mend(error: FanlightException): Boolean {
        if (error.code != BAD_TOKEN) return false
        if (current != judged || unanswered.any { it != current }) return true
        // An expired token says nothing against the user, only that the token server is out of reach.
        if (error.message?.endsWith("token is expired") != true) countRefusal()
        current = ""
        return canRefresh && refusals < MAX_REFUSALS
    }

    /** An application's cache may give a token for a while after its refusal, and one may turn bad while it waits for a busy node. */
    private fun countRefusal() {
        if (current != refused) {
            refused = current
            refusedAt = now()
        } else if (now() - refusedAt < (if (current == accepted) ACCEPTED_GRACE_MS else REPEAT_GRACE_MS)) {
            return
        }
        if (now() - setAt < FRESH_TOKEN_MS) refusals++
    }

    private companion object {
        const val MAX_REFUSALS = 3
        const val FRESH_TOKEN_MS = 2000
        const val REPEAT_GRACE_MS = 3000
        const val ACCEPTED_GRACE_MS = 60_000
        const val FETCH_LIMIT_MS = 15_000L
    }
}
