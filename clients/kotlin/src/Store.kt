package fanlight

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.withContext
import java.io.File
import java.io.IOException
import java.nio.channels.FileChannel
import java.nio.file.Files
import java.nio.file.StandardCopyOption

/** Keeps rows and writes on the device, for one client at a time. Its methods may block. Keys have letters, digits and dashes. */
public interface Store {
    public fun keys(): List<String>

    public fun get(key: String): ByteArray?

    /** Replaces the whole value or nothing, and returns once that would outlast a power cut. */
    public fun put(key: String, value: ByteArray)

    public fun remove(key: String)
}

/** A file for each key, unencrypted, in a folder of its own, such as `File(context.noBackupFilesDir, "fanlight")`. */
public class FileStore(private val folder: File) : Store {
    override fun keys(): List<String> {
        val names = if (folder.exists()) folder.list() ?: throw IOException("cannot list $folder") else emptyArray()
        return names.map { it.removeSuffix(UNFINISHED) }.distinct()
    }

    override fun get(key: String): ByteArray? = File(folder, key).takeIf { it.exists() }?.readBytes()

    override fun put(key: String, value: ByteArray) {
        folder.mkdirs()
        val unfinished = File(folder, key + UNFINISHED)
        unfinished.outputStream().use {
            it.write(value)
            it.fd.sync()
        }
        Files.move(unfinished.toPath(), File(folder, key).toPath(), StandardCopyOption.ATOMIC_MOVE)
        syncFolder()
    }

    override fun remove(key: String) {
        Files.deleteIfExists(File(folder, key + UNFINISHED).toPath())
        if (Files.deleteIfExists(File(folder, key).toPath())) syncFolder()
    }

    /** Windows cannot open a folder. */
    private fun syncFolder() {
        if (File.separatorChar == '/') FileChannel.open(folder.toPath()).use { it.force(true) }
    }

    private companion object {
        const val UNFINISHED = ".new"
    }
}

/** All clients take turns, so that the last save of one that is closed does not overtake its successor's work. */
@OptIn(ExperimentalCoroutinesApi::class)
private val disk = Dispatchers.IO.limitedParallelism(1)

/** It is not cancelled, so that the caller always learns what the store now holds. */
internal suspend fun <T> onDisk(work: () -> T): T = withContext(NonCancellable) { withContext(disk) { work() } }

private const val FORMAT = 1

internal fun seal(fields: Writer.() -> Unit): ByteArray {
    val body = encode(fields)
    return encode {
        byte(FORMAT)
        uint(crc32(body))
        bytes(body)
    }
}

/** Gives null for a value that is damaged, or of a later release. */
internal fun <T> unseal(value: ByteArray, fields: Reader.() -> T): T? = try {
    val outer = Reader(value)
    if (outer.byte() == FORMAT) outer.uint32().let { sum -> outer.bytes().takeIf { crc32(it) == sum } }?.let { Reader(it).fields() } else null
} catch (_: Violation) {
    null
}
