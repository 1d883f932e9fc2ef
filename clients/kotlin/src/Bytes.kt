package fanlight

import java.io.ByteArrayOutputStream
import java.util.zip.CRC32

/** Reads the encodings of docs/reference/protocol.md. Anything that is cut short or out of range is a [Violation]. */
internal class Reader(private val source: ByteArray) {
    private var at = 0

    val isEmpty get() = at == source.size

    private fun skip(count: Int): Int {
        if (count > source.size - at) throw Violation("a field is cut short")
        at += count
        return at - count
    }

    fun byte(): Int = source[skip(1)].toInt() and 0xff

    fun uint(): ULong {
        var number = 0uL
        for (shift in 0..63 step 7) {
            val byte = byte()
            if (shift == 63 && byte > 1) break
            number = number or ((byte and 0x7f).toULong() shl shift)
            if (byte < 0x80) return number
        }
        throw Violation("a number is too long")
    }

    fun int(): Long = uint().let { (it shr 1).toLong() xor -(it and 1u).toLong() }

    fun upTo(limit: Long): Long = uint().also { if (it > limit.toULong()) throw Violation("the number $it is out of range") }.toLong()

    fun place(): Int = upTo(Int.MAX_VALUE.toLong()).toInt()

    fun uint32(): Long = upTo(0xffff_ffff)

    fun millis(): Long = upTo(Long.MAX_VALUE / 4)

    fun fixed64(): Long = (0..7).fold(0L) { number, i -> number or (byte().toLong() shl 8 * i) }

    fun bytes(): ByteArray = place().let { count -> skip(count).let { source.copyOfRange(it, it + count) } }

    fun string(): String = text(place())

    fun cell(): String? = place().let { if (it == 0) null else text(it - 1) }

    private fun text(count: Int) = String(source, skip(count), count, Charsets.UTF_8)

    /** Each element takes a byte at least, so a false count allocates nothing. */
    fun <T> list(element: () -> T): List<T> = List(upTo((source.size - at).toLong()).toInt()) { element() }

    fun table(): Table {
        val columns = list { Column(string(), string()) }
        val rows = list { Row(columns, list(::cell)) }
        if (rows.any { it.cells.size != columns.size }) throw Violation("a row does not fit its columns")
        return Table(columns, rows)
    }

    fun error(): FanlightException = FanlightException(string(), string(), millis())
}

internal class Writer {
    private val out = ByteArrayOutputStream()

    fun byte(value: Int) = out.write(value)

    fun uint(value: ULong) {
        var rest = value
        while (rest >= 0x80u) {
            byte(rest.toInt() or 0x80)
            rest = rest shr 7
        }
        byte(rest.toInt())
    }

    fun uint(value: Number) = uint(value.toLong().toULong())

    fun int(value: Long) = uint((value shl 1 xor (value shr 63)).toULong())

    fun fixed64(value: Long) = repeat(8) { byte((value shr 8 * it).toInt()) }

    fun bytes(value: ByteArray, extra: Int = 0) {
        uint(value.size + extra)
        out.write(value, 0, value.size)
    }

    fun string(value: String) = bytes(value.toByteArray())

    fun cell(value: String?) = if (value == null) byte(0) else bytes(value.toByteArray(), extra = 1)

    fun <T> list(elements: Collection<T>, element: (T) -> Unit) {
        uint(elements.size)
        elements.forEach(element)
    }

    fun table(table: Table) {
        list(table.columns) {
            string(it.name)
            string(it.type)
        }
        list(table.rows) { list(it.cells, ::cell) }
    }

    fun toByteArray(): ByteArray = out.toByteArray()
}

internal fun encode(fields: Writer.() -> Unit): ByteArray = Writer().apply(fields).toByteArray()

internal fun crc32(bytes: ByteArray): Long = CRC32().apply { update(bytes) }.value

internal class Table(val columns: List<Column>, val rows: List<Row>)
