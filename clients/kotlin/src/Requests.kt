package fanlight

import java.time.ZonedDateTime
import java.time.temporal.Temporal
import java.time.temporal.TemporalAmount
import java.util.UUID

internal data class Statement(val sql: String, val params: List<String?>)

internal fun Writer.statement(statement: Statement) {
    string(statement.sql)
    list(statement.params, ::cell)
}

internal fun Writer.place(place: Place) {
    fixed64(place.history)
    uint(place.position.value)
    int(place.commitMicros)
}

/** Gives a value as the untyped text that a node takes. */
internal fun parameter(value: Any?): String? = if (value is ByteArray) "\u0000" + text(value) else value?.let(::text)

private fun text(value: Any): String = when (value) {
    is ByteArray -> "\\x" + value.toHexString()
    is Collection<*> -> value.joinToString(",", "{", "}", transform = ::element)
    is ZonedDateTime -> value.toOffsetDateTime().toString() // Its own text ends in the zone's name.
    is CharSequence, is Number, is Boolean, is Enum<*>, is UUID, is Temporal, is TemporalAmount -> value.toString()
    else -> throw IllegalArgumentException("a ${value.javaClass.name} cannot be a parameter: give its text")
}

private fun element(value: Any?): String = when (value) {
    null -> "NULL"
    is Collection<*> -> text(value)
    else -> "\"" + text(value).replace("\\", "\\\\").replace("\"", "\\\"") + "\""
}

/** The messages of a client. */
internal object Requests {
    private const val VERSION = 2

    private fun request(kind: Int, fields: Writer.() -> Unit) = encode {
        byte(kind)
        fields()
    }

    fun hello(token: String, merge: Boolean, place: Place, resumes: Int) = request(1) {
        uint(VERSION)
        string(token)
        byte(if (merge) 1 else 0)
        place(place)
        uint(resumes)
    }

    fun resume(id: Long, statement: Statement, cursor: ByteArray, table: Table) = request(2) {
        uint(id)
        statement(statement)
        bytes(cursor)
        uint(crc32(encode { table(table) }))
    }

    fun subscribe(id: Long, statement: Statement, after: Position) = request(3) {
        uint(id)
        statement(statement)
        uint(after.value)
    }

    fun unsubscribe(id: Long) = request(4) { uint(id) }

    fun refresh(token: String) = request(5) { string(token) }

    fun ping(position: Position) = request(6) { uint(position.value) }

    fun await(position: Position) = request(7) { uint(position.value) }

    fun receipt(id: Long, receipt: String, place: Place) = request(8) {
        uint(id)
        string(receipt)
        fixed64(place.history)
        uint(place.position.value)
    }
}
