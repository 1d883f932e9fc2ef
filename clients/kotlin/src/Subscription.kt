package fanlight

import kotlinx.coroutines.Job
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.asStateFlow
import kotlinx.coroutines.flow.first

/** One live result. */
public class Subscription internal constructor(private val client: Client) : AutoCloseable {
    internal val shown = MutableStateFlow(Result(State.LOADING))

    @Volatile
    internal var query: LiveQuery? = null

    /** To see several results at one position, use [Client.together] and not `combine`. */
    public val result: StateFlow<Result> = shown.asStateFlow()

    /** Where the rows are right. It is the client's position, unless a migration holds this result up. */
    public val position: Position get() = query?.held?.let { it.frozenAt ?: client.position } ?: Position.ZERO

    /** Gives the result as soon as it is not loading, or throws its error. */
    public suspend fun ready(): Result = result.first { it.state != State.LOADING }.also { if (it.error != null) throw it.error }

    /** Ends the subscription and drops its rows. */
    override fun close(): Unit = client.post { client.results.close(this) }
}

/** Rows with what resumes them. [frozenAt] is set while they stand still, because a stale item has named them. */
internal class Held(val table: Table, val cursor: ByteArray, val frozenAt: Position? = null)

/** The client's side of a subscription. One with no [subscription] is kept only to be saved. */
internal class LiveQuery(val statement: Statement, var after: Position = Position.ZERO, val afterReceipt: Boolean = false) {
    val asked = now()
    var subscription: Subscription? = null
    var id = 0L

    @Volatile
    var held: Held? = null

    /** That of the last result. A refusal keeps it. */
    var history = 0L

    /** Set while a refusal is waited out. */
    var retry: Job? = null
}
