package fanlight

/** Sends one kind of write to your server. If it throws, the write is sent again. A saved write may meet its next release. */
public typealias Write = suspend (args: String, attempt: Attempt) -> Answer

/** One sending of a write. The server must apply a [key] only once. [token] is the latest JWT of the user who made the write. */
public class Attempt internal constructor(public val key: String, public val token: String)

/** What a server says to a write. */
public sealed interface Answer {
    /** [receipt] is what [RECEIPT_SQL] gave in its transaction. */
    public data class Applied(val receipt: String) : Answer

    /** The server will never apply it. If it has recorded that, it gives a [receipt]. */
    public data class Refused(val message: String, val code: String? = null, val receipt: String? = null) : Answer

    public companion object {
        /** Reads the JSON that `applyOnce` gives. Anything else, such as a proxy's page, throws. */
        public fun parse(json: String): Answer {
            val all = JsonReader(json).value() as? Map<*, *>
            val receipt = all?.get("receipt") as? String
            val refusal = all?.get("refusal")?.takeIf { it != JsonWord("null") }
            val message = (refusal as? Map<*, *>)?.get("message") as? String
            if (message != null) return Refused(message, refusal["code"] as? String, receipt)
            require(receipt != null && refusal == null) { "the answer has neither a receipt nor a refusal" }
            return Applied(receipt)
        }
    }
}

/**
 * A write in the outbox. One with a [refusal] holds up no other, and stays until it is retried or discarded.
 * [error] says why the last attempt failed. [madeAtMs] is by the device's clock.
 */
public data class SavedWrite(
    val id: String,
    val name: String,
    val args: String,
    val madeAtMs: Long,
    val refusal: Answer.Refused? = null,
    val error: Exception? = null,
)

/** The rows have been erased, and [count] writes are kept for the user's next sign-in. */
public class UnsentWritesException internal constructor(public val count: Int) : Exception("$count writes have not been sent")

/** What a sign-out does with the user's writes that are still in the outbox. */
public enum class Unsent { KEEP_AND_THROW, KEEP, DISCARD }

/**
 * A write as the store has it. Only under the same [owner] is it shown or sent. [database] stands for its client's name,
 * if that had one. [confirmedIn] is the history in which a node has seen its commit, or zero, and [confirmedAtMs] when.
 * That commit has the [receipt]. It is [dueAgain] once a client has found that a failover may have lost it.
 */
internal data class Entry(
    val owner: String,
    val order: Long,
    val key: String,
    val write: SavedWrite,
    val database: String?,
    val confirmedIn: Long = 0,
    val confirmedAtMs: Long = 0,
    val receipt: String? = null,
    val dueAgain: Boolean = false,
) {
    fun encode() = seal {
        string(owner)
        uint(order)
        string(key)
        string(write.name)
        string(write.args)
        int(write.madeAtMs)
        cell(write.refusal?.message)
        cell(write.refusal?.code)
        cell(database)
        cell(receipt)
        byte(if (dueAgain) 1 else 0)
        fixed64(confirmedIn)
        int(confirmedAtMs)
    }

    companion object {
        fun decode(id: String, value: ByteArray) = unseal(value) {
            val (owner, order, key) = Triple(string(), uint().toLong(), string())
            val write = SavedWrite(id, string(), string(), int())
            val (refusal, code) = cell() to cell()
            val entry = Entry(owner, order, key, write.copy(refusal = refusal?.let { Answer.Refused(it, code) }), database = null)
            if (isEmpty) entry else entry.copy(database = cell(), receipt = cell(), dueAgain = byte() != 0, confirmedIn = fixed64(), confirmedAtMs = int())
        }
    }
}
