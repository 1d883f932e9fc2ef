# The outbox: writes that wait for a signal

Topic: Clients and sign-in

## The problem

Offline, `mutate` rejects and takes its patch back. An adopter's trial wrote an outbox of six lines over it, which ignored tabs, users and expired sessions, and then chose another product for the technicians.

## One write at a time

| option | outcome |
|---|---|
| Send the next when the server has answered | One round trip a write. But a failover can lose the first and keep the second, and sending the first again then puts the older value on top. |
| The same, and the server checks that the write before is there | Right, but each application's server must then do more than keep a key. |
| Send the next when a node has seen the last one's receipt | Chosen. It costs a second round trip and a heartbeat, and any server with an idempotency key keeps the order. |

Because only the first write ever goes, the lock between tabs saves requests and is not what makes the order. So a page without Web Locks is right too, and one seed in four of the random test runs without them.

At first, a write that had left was not sent again if a later failover lost it, since later writes might be on the new primary by then. [Holding those back](bugs/known-outbox-after-failover.md) while results are stale made the repeat possible.

## Keys, not sequence numbers

A number for each device would need one row on the server, where keys need one for each write. But two tabs without a lock, or two phones restored from one backup, would draw the same number, and the server would drop a write as a repeat. A random key fails safe.

The server records refusals too. Otherwise a copy that a proxy held up could pass after its twin was refused, and commit behind later writes. The first version rolled back to a savepoint for that, and needed `SET CONSTRAINTS` to see a deferred constraint in time, which the stand-in lacks. A second transaction for the refusal is shorter, and an error at the commit is then no special case.

Only an answer that says `refusal` refuses. A status code was rejected for that, since a captive portal's 403 or an expired session's 401 would take back a day's work.

## Whose a write is

Rows belong to exact claims, and losing saved ones costs a download. For writes both mistakes are serious.

| a write belongs to | what goes wrong |
|---|---|
| the exact claims | Supabase and Auth0 put a session's id among them, so a new sign-in strands the day's writes. |
| `iss` and `sub` | A user who switches tenants sends one tenant's writes under the other's token. |
| the claims, less a list of those that name a sign-in, and the URLs. Chosen. | A claim that changes for another reason still strands them. So they lie under `iss` and `sub`, are counted as `held`, and can be adopted. `writerClaims` names the claims that count. |

Giving `run` the right token is not enough, since most applications send a cookie, which another tab's sign-in changes. So a key begins with a hash of its `sub`, and `applyOnce` compares that with the request's user. The browser test has such a tab.

A sign-out that refused to happen with unsent writes would leave rows on a shared device. So it always happens, keeps the writes, and then rejects.

## Guesses

`mutate` starts a patch only on rows from before its write. For a write that waits a day, that would hide it on every screen opened later. A write that was never sent is in no rows, so its origin follows the client's position. The first attempt saves the position with the write, and only a patch that counts from `before` is held to that. One that sets values is safe on any rows.

A tab that did not get the receipt keeps the guess until its own results are fresh, or the row would blink.

## Cost

One run in Node.js 20 on a busy machine, with the stand-in, a store in memory, and a patch that adds a row to one list:

| writes that wait | to save one | to send one |
|--:|--:|--:|
| 10 | 0.9 ms | 16 ms |
| 200 | 1.2 ms | 15 ms |
| 1,000 | 3.7 ms | 23 ms |

Each commit runs every waiting patch again, so the time grows with the queue. 2,000 did not finish within 95 s, before the last of three small changes: a set in place of a list's `includes`, an origin that is asked for once, and a class in place of `defineProperty`. The first two took 1,000 from 43 to 29 ms a write, and the third to 23.

## Tests

`outbox-random.test.ts` runs two tabs through kills, a failing store, three bearers, late and dropped answers, and failovers. Its first run found that a listener of the outbox could read the last user's guess, between two lines of a change of token. Of eight planted bugs it found six, and the other two got cases of their own. `TestEachOfflineWriteCommitsOnceInOrderAsItsOwnUser` does the like with Chromium and PostgreSQL.

## Rare cases, as of 0.4.0

- A patch that uses `before` does not start on rows that came after its write was first sent.
- One tab sends at a time where there are Web Locks. Elsewhere two may send the same key.
- `writeTimeoutMs` is 15 s by default, and doubles at each miss, up to 16 times that.
- `applyOnce` refuses for a `RefusedWrite`, and with the database's message for the SQLSTATEs 22…, 23…, 42501, 44000, 54000 and P0001.
