package fanlight

/** Where a connection stands. A history of 0 is none. */
internal data class Place(val history: Long = 0, val position: Position = Position.ZERO, val commitMicros: Long = 0)

/** One thing that a node says. */
internal sealed interface Record {
    /** A step, or progress if it has [freshAsOf]. */
    class Advance(
        val place: Place,
        val items: List<Item> = emptyList(),
        val first: Position? = null,
        val replayed: Boolean = false,
        val freshAsOf: Long? = null,
    ) : Record

    class Pong(val clock: Long, val standing: Int) : Record

    class Accept(val lifetimeMs: Long) : Record

    class Reject(val end: Item.End) : Record

    class Close(val error: FanlightException) : Record

    class Cursor(val id: Long, val cursor: ByteArray) : Record

    class Advice(val from: Long, val to: Long, val looks: Int) : Record

    class Finding(val id: Long, val outcome: Int, val position: Position) : Record
}

/** The flags of a pong. */
internal object Standing {
    const val READY = 1
    const val ROOM = 2
    const val STAY = 4
    const val HOLD = 8
    const val RECEIPTS = 16
    const val BUSY = 64
}

/** What a step does to one subscription. */
internal sealed class Item(val id: Long) {
    class Update(id: Long, val edits: List<Edit>) : Item(id)

    class Reset(id: Long, val reason: String, val cursor: ByteArray, val table: Table) : Item(id)

    class End(id: Long, val error: FanlightException) : Item(id)

    class Stale(id: Long) : Item(id)
}

/** An insert has no [from] and every cell, and a removal has no [to]. */
internal class Edit(val from: Int?, val to: Int?, val row: List<String?> = emptyList(), val cells: Map<Int, String?> = emptyMap())

/** Gives another table, since the application may hold this one. */
internal fun Table.edited(edits: List<Edit>): Table {
    val edited = ArrayList(rows)
    for (edit in edits) {
        val sizeWithout = if (edit.from == null) edited.size else edited.size - 1
        val inRange = (edit.from ?: -1) < edited.size && (edit.to ?: 0) <= sizeWithout && edit.cells.keys.all { it < columns.size }
        if (!inRange || edit.from == null && edit.row.size != columns.size) throw Violation("an edit does not fit its result")
        var row = if (edit.from == null) Row(columns, edit.row) else edited.removeAt(edit.from)
        if (edit.cells.isNotEmpty()) row = Row(columns, row.cells.mapIndexed(edit.cells::getOrDefault))
        if (edit.to != null) edited.add(edit.to, row)
    }
    return Table(columns, edited)
}

/** Reads one connection's records, whose positions are relative. After a [Violation] it is useless. */
internal class Decoder(private var place: Place) {
    /** Gives null for a history, which counts only with the step after it. */
    fun next(input: Reader): Record? = when (val kind = input.byte()) {
        1 -> step(input)
        2 -> Record.Advance(advance(input.uint(), input.int()), freshAsOf = input.millis())
        3 -> history(input.fixed64())
        4 -> Record.Pong(input.millis(), input.byte())
        5 -> Record.Accept(input.millis())
        6 -> Record.Reject(Item.End(input.uint32(), input.error()))
        7 -> Record.Close(input.error())
        8 -> Record.Cursor(input.uint32(), input.bytes())
        9 -> Record.Advice(input.uint32(), input.uint32(), input.place())
        10 -> Record.Finding(input.uint32(), input.byte(), Position(input.uint()))
        else -> throw Violation("unknown record $kind")
    }

    private fun history(history: Long): Record? {
        if (history == 0L || history == place.history) throw Violation("history $history is not a new one")
        place = place.copy(history = history, position = Position.ZERO)
        return null
    }

    private fun advance(by: ULong, micros: Long): Place {
        val position = Position(place.position.value + by)
        if (place.history == 0L || position < place.position) throw Violation("a position has no history, or goes back")
        place = Place(place.history, position, place.commitMicros + micros)
        return place
    }

    private fun step(input: Reader): Record {
        val flags = input.byte()
        val by = input.uint()
        val span = if (flags and MERGED != 0) input.uint() else null
        val reached = advance(by, input.int())
        val items = untilZero(input::byte) { item(it, input.uint32(), input) }
        return Record.Advance(reached, items, span?.let { Position(reached.position.value - it) }, flags and REPLAYED != 0)
    }

    private fun item(kind: Int, id: Long, input: Reader): Item = when (kind) {
        1 -> Item.Update(id, untilZero(input::byte) { edit(it, input) })
        2 -> Item.Reset(id, input.string(), input.bytes(), input.table())
        3 -> Item.End(id, input.error())
        4 -> Item.Stale(id)
        else -> throw Violation("unknown item $kind")
    }

    private fun edit(kind: Int, input: Reader): Edit = when (kind) {
        1 -> Edit(null, input.place(), row = input.list(input::cell))
        2 -> Edit(input.place(), null)
        3 -> Edit(input.place(), input.place(), cells = untilZero(input::place) { it - 1 to input.cell() }.toMap())
        else -> throw Violation("unknown edit $kind")
    }

    private fun <T> untilZero(tag: () -> Int, element: (Int) -> T): List<T> = generateSequence(tag).takeWhile { it != 0 }.map(element).toList()

    private companion object {
        const val REPLAYED = 1
        const val MERGED = 2
    }
}
