# The Go client announced stale marks late

**How it showed.** The promise check, with seed 1011145864 and 508 clients on six cores, found results up to 2.9 s behind before `EventStale` came (P5). Each time, about ten clients whose marks were due at different times
reported together. `Result` asks the clock, and never called such a result live. With the cores to itself, the same seed still had 6 late marks, of up to 2.73 s.

**Wrong guesses.** That the recorder was starved: in that run the runtime sampled no ready goroutine that waited 0.25 s, and the recorder's own timer was at most 0.1 s late.
That its callbacks queued for a lock: the late events spent 0.1 s at most in theirs.

**Cause.** A copy of the recorder kept Go's execution trace whenever a mark was late. In the one that it caught, 16 marks were 0.48 to 0.59 s late. The four clients that we traced waited for timers that they had set on the same processor.
The garbage collector's dedicated worker had held that processor for 0.66 s, while each of the five others logged about 15,000 events or more.

Go keeps a timer on the processor where it was set. Another runs it only when it has nothing else to do, and a dedicated worker keeps its processor until marking ends.
So in a busy program with four processors or more, some timers wait for a whole collection. Their goroutines are not ready meanwhile, so the scheduler's metric shows nothing.

| Option | Why not, or why |
|---|---|
| Mark earlier | A collection's length has no bound, and an idle result is up to 1.2 s old. |
| One Go timer that looks at all clients | It can be held in the same way. |
| A thread that sleeps in the kernel | Each sleep holds a processor until the runtime takes it back. |
| A kernel timer for each client | A second file and a second goroutine for each. |
| **One kernel timer that looks at all clients** | Chosen. It is a file, so the network poller wakes its reader. That ends an overdue client's wait without any timer. |

**Result.** 200 clients fell silent 1.6 s before a collection, beside 16 busy goroutines, on six shared cores. The builds took turns.

| Heap | Build | Marks over 250 ms late | The latest, ms |
|---|---|---|---|
| 50 million objects from 20,000 roots | without | 30, 28, 22 | 1,729, 1,713, 1,641 |
| | with | 0, 0, 0 | 6, 51, 51 |
| one list of 20 million | without | 39, 111, 75 | 2,322, 2,270, 1,623 |
| | with | 0, 28, 32 | 48, 1,388, 1,679 |

The last row is not explained. One list cannot be marked in parallel, so a goroutine that allocates may have to wait for the collector. The one run that was traced had no late mark.

The seed's three runs before the fix had 30, 6 and 7 late marks. One after it had none, with 1.85 s at most, although tests shared its cores.
It still failed, for two [slow recoveries](slow-recovery.md) of 77 and 42 s, which were marked stale. A second, alone on its cores, had no late mark either.

**Cost.** One file and one goroutine in a program that has a client, and a look at each client 20 times a second.

**What stays.** Only Linux has the kernel timer. An event cannot come while the callback before it runs, or while the process does not. `Result` is right in all those cases.
A node's own timers can be held in the same way. That was not examined, and can cost only time.

## Slow callbacks

Reading both clients found three more ways, none of which the recorder had met.

| Client | Fault | Fix |
|---|---|---|
| both | After a callback that was slow over the event `live`, the next step or the end of the connection came before the mark. | The clock is asked again after that event. |
| Go | `Changed` did not fire for the mark while a callback ran. | A client that has both callbacks and a caller of `Changed` has a timer for it. |

Time in a socket's buffer or in a batch was already covered: freshness is dated by the node's clock, and judged before each step.

**Tests.** `TestTheMarkComesThoughTheClientsTimerNeverFires`, and `client/callbacks_test.go`. The figures are from work that never landed, from which the fix was brought over.
