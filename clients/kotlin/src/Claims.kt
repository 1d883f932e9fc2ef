package fanlight

import java.security.MessageDigest
import java.util.Base64

/** A security context: a token's role and other claims, unverified, without those that differ at each refresh. */
internal class Claims(token: String) {
    private val all = payload(token)

    /** It is null for a visitor, who cannot write. */
    val sub = all["sub"].let { it as? String ?: (it as? JsonWord)?.text }?.takeIf { it != "" && all["sub"] != JsonWord("null") }

    // A token with no sub may have only its jti to tell two visitors apart.
    private val lasting = all - setOfNotNull("exp", "iat", "nbf", sub?.let { "jti" })

    /** Names the whole context. Names are hashes, since they reach the store and claims may be private. */
    val context = digest(lasting)

    /** Names all contexts of one person. */
    val user = if (sub == null) context else digest(listOf(all["iss"], all["sub"]))

    /** Names those within which a node lets earlier output keep coming after a refresh. */
    val holder = digest(listOf(user, all["role"]))

    /**
     * Names as whom writes are made. By default all claims count, but those of one sign-in. So they do if a name finds
     * nothing, since it may be a slip for the one that matters.
     */
    fun writer(counted: Set<String>?): String {
        val listed = counted?.takeIf { paths -> paths.all { claimsAt(lasting, it).isNotEmpty() } }
        val nested = (listed.orEmpty() - lasting.keys).sorted().map { claimsAt(lasting, it) }
        return digest(listOf(user, lasting.filterKeys { listed?.contains(it) ?: (it !in sessionClaims) }) + nested)
    }

    /** What writes were saved under while a name that found nothing was ignored. A path meant more than that, so it gives none. */
    fun earlierWriter(counted: Set<String>?): String? = counted
        ?.takeIf { names -> names.all { it in lasting || '.' !in it && '/' !in it } }
        ?.let { names -> digest(listOf(user, lasting.filterKeys { it in names })) }

    private companion object {
        val sessionClaims = "aal acr aio amr at_hash auth_time c_hash event_id fva nonce origin_jti rh session_id session_state sid uti".split(" ")

        /** What is not a JWT shares its claims with no other text. */
        fun payload(token: String): Map<String, Any?> {
            val parsed = runCatching { JsonReader(String(Base64.getUrlDecoder().decode(token.split(".")[1]))).value() }.getOrNull()
            return (parsed as? Map<*, *>)?.mapKeys { it.key as String } ?: mapOf("not a JWT" to token)
        }
    }
}

/** Follows a name as a node does: a JSON pointer, or keys between dots or slashes, which may also be part of a key. */
private fun claimsAt(claims: Any?, path: String): List<Any?> {
    val pointer = path.startsWith("/")
    val members = (claims as? List<*>)?.mapIndexed { index, item -> "$index" to item } ?: (claims as? Map<*, *>)?.map { "${it.key}" to it.value }
    return members.orEmpty().flatMap { (name, value) ->
        val step = if (pointer) "/" + name.replace("~", "~0").replace("/", "~1") else name
        when {
            path == step -> listOf(value)
            path.startsWith("$step/") || !pointer && path.startsWith("$step.") -> claimsAt(value, path.drop(step.length + if (pointer) 0 else 1))
            else -> emptyList()
        }
    }
}

internal fun sha256(bytes: ByteArray): String = MessageDigest.getInstance("SHA-256").digest(bytes).toHexString()

internal fun digest(json: Any?): String = sha256(encode { json(json) })

/** No two values have the same bytes. */
private fun Writer.json(value: Any?) {
    when (value) {
        null -> byte(0)
        is String -> byte(1).also { string(value) }
        is JsonWord -> byte(2).also { string(value.text) }
        is List<*> -> byte(3).also { list(value, ::json) }
        else -> byte(4).also { list((value as Map<*, *>).entries) { json(listOf(it.key, it.value)) } }
    }
}
