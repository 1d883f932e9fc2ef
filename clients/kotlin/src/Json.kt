package fanlight

/** A number keeps its text. As doubles, two tenants' 64-bit ids could be equal. */
internal data class JsonWord(val text: String)

/** Reads JSON as maps, lists, strings and [JsonWord]s. The JVM has no parser of its own, and claims need little. */
internal class JsonReader(private val text: String) {
    private var at = 0

    /** Throws an IllegalArgumentException for what is not JSON. */
    fun value(depth: Int = 0): Any {
        require(depth < MAX_DEPTH) { "JSON is nested too deeply" }
        return when {
            takes('{') -> until('}') { string().also { expect(':') } to value(depth + 1) }.toMap().toSortedMap()
            takes('[') -> until(']') { value(depth + 1) }
            peek() == '"' -> string()
            else -> JsonWord(requireNotNull(word.matchAt(text, at)) { "no JSON at $at" }.value.also { at += it.length })
        }
    }

    private fun peek(): Char? {
        while (text.getOrNull(at)?.isWhitespace() == true) at++
        return text.getOrNull(at)
    }

    private fun takes(sign: Char) = (peek() == sign).also { if (it) at++ }

    private fun expect(sign: Char) = require(takes(sign)) { "no $sign at $at" }

    private fun <T> until(end: Char, element: () -> T): List<T> = buildList {
        while (!takes(end)) {
            if (isNotEmpty()) expect(',')
            add(element())
        }
    }

    private fun next() = requireNotNull(text.getOrNull(at++)) { "a string has no end" }

    private fun string(): String = buildString {
        expect('"')
        while (true) {
            when (val char = next()) {
                '"' -> break
                '\\' -> append(escaped(next()))
                else -> append(char)
            }
        }
    }

    private fun escaped(sign: Char): Char = when (sign) {
        'u' -> String(CharArray(4) { next() }).toInt(16).toChar()
        else -> "\b\u000c\n\r\t".getOrElse("bfnrt".indexOf(sign)) { sign }
    }

    private companion object {
        const val MAX_DEPTH = 100
        val word = Regex("""true|false|null|-?\d[\d.eE+-]*""")
    }
}
