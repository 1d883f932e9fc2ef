# Taking the connections out of `source`

Topic: Following PostgreSQL

**Problem.** `Source` had about 30 fields, and its `Open` wove all the login hooks together. Whoever changed copying or streaming had the limit on connections, the passwords and the pin in the same type.

**Now.** Three packages lie under it, and none of them knows of slots or copies:

| Package | Job |
|---|---|
| `choice` | Which listed server to follow, as a pure function of what each answered. `TestSimulation` runs it through random worlds. |
| `hosts` | Asks the servers, and keeps that choice. |
| `connect` | The pool, logins, settings, the limit on connections, seats and the pin. |

The first two came with [the fix for two writable servers](bugs/two-servers.md). `connect` is a move with no change of behaviour, which took eight fields off `Source`. `ration` became `limiter`, and a member's `standing` became `candidacy`.

**Not done.** Copying and streaming are still one package. A stream copies changed tables through its fence, so they call each other, and both were being rebuilt at the time.
The tests of `connect` stay in `source`, since most need a lease and a stream.
