package fanlight

/** A place in the database's log. It prints as a PostgreSQL LSN, such as `0/16B3748`. */
public data class Position(val value: ULong) : Comparable<Position> {
    override fun compareTo(other: Position): Int = value.compareTo(other.value)

    override fun toString(): String = "${(value shr 32).toString(16)}/${value.toUInt().toString(16)}".uppercase()

    public companion object {
        public val ZERO: Position = Position(0u)

        private val form = Regex("""([0-9A-Fa-f]{1,8})/([0-9A-Fa-f]{1,8})(\.\d+\.[0-9A-Fa-f-]{36})?""")

        /** Reads a position, or the one with which a receipt begins. */
        public fun parse(text: String): Position {
            val match = requireNotNull(form.matchEntire(text)) { "\"${text.take(100)}\" is no receipt and no position" }
            val (high, low) = match.destructured
            return Position(high.toULong(16) shl 32 or low.toULong(16))
        }
    }
}

/** [type] is PostgreSQL's name, such as `bigint` or `text[]`. */
public data class Column(val name: String, val type: String)

/** A cell is PostgreSQL's text output in UTC, or null. A row that a step does not change stays the same object. */
public class Row(public val columns: List<Column>, public val cells: List<String?>) {
    public operator fun get(name: String): String? {
        val place = columns.indexOfFirst { it.name == name }
        require(place >= 0) { "no column is named \"$name\"" }
        return cells[place]
    }

    public fun long(name: String): Long? = get(name)?.toLong()

    public fun double(name: String): Double? = get(name)?.toDouble()

    public fun boolean(name: String): Boolean? = get(name)?.equals("t")

    override fun equals(other: Any?): Boolean = this === other || other is Row && cells == other.cells && columns == other.columns

    override fun hashCode(): Int = cells.hashCode()

    override fun toString(): String = cells.toString()
}

/** How far a result can be trusted. */
public enum class State {
    /** There are no rows yet. */
    LOADING,

    /** The rows are at most 2 seconds behind the database. */
    LIVE,

    /** The rows were right, but may be older than that. */
    STALE,

    /** The subscription has ended, and has no rows. */
    ERROR,
}

/** A query's result. It never changes. */
public data class Result(
    val state: State,
    val rows: List<Row> = emptyList(),
    val columns: List<Column> = emptyList(),
    val error: FanlightException? = null,
)

/** [code] is a SQLSTATE. [retryAfterMs] is set on a refusal for now, which the client retries by itself. */
public open class FanlightException(
    public val code: String,
    message: String,
    public val retryAfterMs: Long = 0,
) : Exception(message)

/** The database lacks a write if it is [lost]. Otherwise the node cannot tell. */
public class WriteException internal constructor(public val lost: Boolean) : FanlightException(
    "08007",
    if (lost) "the database lacks this write: it was rolled back, or a failover lost it" else "the node cannot tell whether the database has this write",
)

/** What a node sent does not fit the protocol, or the rows that the client holds. None of it was applied. */
public class Violation internal constructor(message: String) : Exception(message)

/** What a step did to one subscription. A reset has a [reason], such as `initial` or `expired`. */
public data class Change(val subscription: Subscription, val kind: Kind, val reason: String? = null) {
    /** After [REFUSED] the result is loading, and the client asks again by itself. */
    public enum class Kind { UPDATE, RESET, STALE, END, REFUSED }
}

/** Something that happened to a client. */
public sealed interface Event {
    /** One whole transaction, or the start or end of subscriptions. [first] is the first commit of a merged step. */
    public data class Step(
        val position: Position,
        val changes: List<Change>,
        val commitTimeMs: Long = 0,
        val first: Position? = null,
        val replayed: Boolean = false,
    ) : Event

    /** The results may be more than 2 seconds behind the database. */
    public data object Stale : Event

    public data object Live : Event

    public data class Connected(val url: String) : Event

    /** A connection, or an attempt at one, ended. The client tries again. */
    public data class Disconnected(val url: String, val error: Exception) : Event

    /** The store could not be read or written. The client works on without it. */
    public data class Unsaved(val error: Exception) : Event

    /** The client has given up, as on a bad token, and every subscription has that error. */
    public data class Failed(val error: FanlightException) : Event
}

/** Run this in a write's transaction, and give its text to [Client.waitFor] after the commit. */
public const val RECEIPT_SQL: String =
    "SELECT concat_ws('.', pg_logical_emit_message(true, 'fanlight receipt', id), " +
        "floor(extract(epoch FROM clock_timestamp()) * 1000), id) AS receipt FROM (SELECT CAST(gen_random_uuid() AS text) AS id) drawn"
