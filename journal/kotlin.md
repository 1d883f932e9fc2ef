# The Kotlin client

Topic: Clients and sign-in

## The problem

An adopter's trial put a quarter of the lost teams down to the lack of a native client. Decoding the protocol took 35 lines. Failover, staleness, tokens and storage were what they would not write.

## Choices

| question | chosen | why not the other |
|---|---|---|
| `/live` or the binary protocol | binary | `/live` has no receipts, so it cannot carry an outbox, and it needs a clock that agrees with the node's. |
| Locks or one coroutine at a time | one at a time | The Go client needs a comment on most fields to say which lock holds. |
| A parser of JSON | 60 lines of its own | Android has `org.json` and the JVM none. Claims need numbers as text, or two tenants' 64-bit ids could be equal. The scenario has that pair. |
| Optimistic patches | none | `combine(result, outbox.writes)` does it in the language's own way. The price is a moment in which both the rows and the list have a write. |
| A build file | a shell script | Gradle's plugins could not be fetched where this was written, and a file that was never run is a guess. |
| Lint | the compiler's extra warnings, as errors | Neither Debian nor conda-forge's cache had ktlint. |

Only calls that OkHttp 3 and 4 spell alike were used, but only 3.13 was run.

A `StateFlow` for each query cannot keep the promise that queries move together: `combine` may see one before the other. Hence `together`.

## Whose rows

One function, `Results.mayShow`, decides, at each new token, each step, each restore and the end of each link. Rows of other claims stay only while a node is serving the same user and role, since it is then about to say what they change. Saved rows are under the exact claims. That is stricter than the TypeScript client, and costs a whole load where a provider changes a claim at each refresh.

All clients of a process take turns on the disk. Reading the scenario for races showed that a closed client's last save could land after its successor's sign-out.

## Testing

A JVM for each of the 63 conformance cases would have loaded the cores on which their timers run. One JVM serves them all, over a socket for each, and is warmed first. They passed at the first run, and then ten times on three cores beside other builds. The port followed the Go client closely, which had met those bugs already.

Three bugs were planted, and the scenario caught each: saved rows shown under other claims, a write that leaves without its receipt, and an outbox that ignores whose a write is. The last showed only as a wait that never ended.

Compiling takes 23 s, once. On three busy cores, with the quick compiler only, the first result took 4 ms for 10 rows and 30 ms for 10,000. The median step, with the commit, took 2.7 and 3.2 ms. That is one run.

A write used to wait for the first token and only then join the outbox's line. One that was called just as the token came passed it. A write whose caller was cancelled while it stood in the line,
as when a screen closes, was never saved. Now a write joins the line first, and runs in the client's own scope. `unawaitedWrites` in the scenario shows both.

Not built: patches, so a result that is cut off starts over; `keep`; a spare link. Not tried: a device, TLS, R8, and a real failover of the database under the outbox. The test's server only loses a write after giving its receipt.
