# Three interfaces: reading tables, a job, and rebuilding a subscription

Topic: Foundations

## Problem

Three pieces of work rebuild the same code at once: tables on disk, a lower p99, and migrations that reset nobody. They meet where
a window reads, where work waits or takes memory, and where a subscription gets another window. Each is a set of cases today:

- A read may wait only for an index, and only on a runner.
- `window.Pass` has five callbacks and two flags, which `engine` sets and restores. The rule for hidden rows appears in 13 files.
- `rewind`, `restart`, `carryOver`, `rejoin`, `reshape` and `reidentify` each reopen windows in their own way.

This is the agreement, made from reading the code at 2138bf12. Whoever changes a signature rewrites
its section, and says why.

| Order | Lands first, with no change of behaviour | By the owner of | Lets others start |
|---|---|---|---|
| 1 | `wait.Func`, and `Request.Wait` | `store` | cold reads; `Job` |
| 2 | `Job` and `Worker`, with their call sites in `engine` | `window` | a new scheduler; `rebuild` |
| any | `base/memory` | `window` | the tables' budget; the outbox |
| any | `held`, `decide` and `rebuild` | subscriptions | migrations that keep windows |

## Waiting

All three share one way to wait.

```go
package wait // internal/base/wait

// Cause says what is waited for, so that the scheduler can choose a deadline or refuse.
type Cause uint8

const (
	ForDisk       Cause = iota // rows that are not in memory
	ForIndex                   // an index that is being built
	ForSharedWork              // a summary that another set is computing
	ForMemory                  // a place among the costly work
)

// Func returns nil once done is closed. Meanwhile the caller's core serves others. An error ends the work.
type Func func(cause Cause, done <-chan struct{}) error
```

The caller holds no lock that another user or the log's writer needs. Whatever closes `done` runs on another goroutine, and goes on if the waiter gives up.

## C. Reading tables

```go
package access

// Reader is unchanged, so the executor, the stand-in and the audit need nothing new.
type Reader interface {
	Read(request *Request, yield func(value.Row) bool) error
}

// Tables is a Reader that knows its position. store.Snapshot is one.
type Tables interface {
	Reader
	Position() lsn.Position
}

type Request struct {
	// Table, Ranges, Derived, Order, After, Examined and Expected stay.

	// Wait, if set, is called in place of blocking. Without it, a cold read blocks its goroutine.
	Wait wait.Func
	// WaitForIndex has a read that proves slow wait for a better index. It needs Wait.
	WaitForIndex bool
}

// Patient sets both on each request, for callers that do not make their own.
func Patient(r Reader, w wait.Func) Reader

// ErrUnavailable is wrapped by every failure of the disk. It is no verdict on the query.
var ErrUnavailable error
```

`Store.Pin`, `Pin.At`, `Pin.Advance` and `Pin.Release` keep their signatures, and never touch the disk.

1. **One answer.** A read gives the rows at its position, each once and in order, whatever is in memory and however often it waits.
2. **A hot read never calls `Wait`,** takes no lock, and allocates no more than today. `Wait` runs on the caller's goroutine, between rows.
   It may come after some rows, and in a read that `yield` makes.
3. **Rows are lent.** A row is immutable, and the collector owns its bytes, so the store never reuses them and never hands out the disk cache's.
   A job may hold rows until it ends. What outlives the job is copied, by `keep` or `keepAll`, or it holds a slab that nobody counts.
4. **The caller's pin covers the position** until `Read` returns, also across a wait. The store itself pins what a fill needs.
5. **Limits do not show what is in memory.** `Examined` counts no row that was fetched ahead or merged away, and time in `Wait` counts for nothing.
   `Examined` feeds the limit on rows, so a preference for an index that is in memory must not change a verdict. It may break ties. If it
   does more, a read that passes the limit is judged again on the other index.
6. **A failed read ends the work,** even if an expression drops the error, so `window` passes it to `Meter.Fail`. After `ErrUnavailable`, `engine` tells
   the connection to resume. It never ends a query for it.
7. **A commit is whole.** Its old and new rows are in memory before `Engine.Advance`, so routing never reads the disk.

`window` makes all reads through one method of `Pass`, which sets `Wait`. `summary` wraps `Wait` to stop its piece timer. A rival plan waits for the disk as its
favourite does, but still not for shared work, which may be the favourite's.

**It deletes** `store.patient`, `Snapshot.Patient` and `window.positioned`. With the image go `writeCheckpoint`, `checkpointTarget` and the rebuilding of
indexes at a start. The count of strikes in `cluster/replay.go` goes once a replay stays within the budget, and not before.

**Options that lost.**

- *Rows that are good only until `yield` returns* would save one copy of a cold row. But `scanner.read` collects a list before it copies it, the executor keeps
  rows, and one mistake would show a user another's bytes.
- *The wait inside the reader,* as in today's `Patient`, cannot be forgotten by a caller. But neither the meter nor a summary's timer can see it.
- *Deleting `Store.Slab`* was proposed. A row that changed within the history is always in memory, so the packed log can still point into slabs, and that is
  what hides it from the collector. It stays. Slabs that only the log keeps alive count as the log's memory.

## D. One job, and one account of memory

```go
package window

// Kind says why a window is computed or changed.
type Kind uint8

const (
	Start   Kind = iota // the client gets a whole result
	Resume              // the client comes back with this result
	Replace             // a connected client holds this result
	Commit              // for Advance
)

// Job is one call of Open or Advance. It is passed by value, and nothing changes it.
type Job struct {
	Kind      Kind
	Tables    access.Tables // at the position that the set is brought to
	NowMicros int64
	Worker    Worker
	// WaitForIndex goes into each request.
	WaitForIndex bool
	// Observe, if set, is called in Advance after each piece of work, with the window that it was for.
	Observe func(*Window)
}

// Worker is the scheduler's side of a job.
type Worker interface {
	// Pause is called after about each millisecond of work. It may block.
	Pause()
	// Wait is a wait.Func.
	Wait(cause wait.Cause, done <-chan struct{}) error
	// Abandoned ends the job with its error, which must not go away.
	Abandoned() error
}

func (set *Set) Open(p *Pass, job Job, spec Spec) (*Window, error)
func (set *Set) Advance(p *Pass, job Job) []Outcome

// uncharged runs work on rows that a policy may hide. It takes its turns, and counts towards no limit of the user's.
func (p *Pass) uncharged(do func() error) error

// as runs work in a mode that was noted earlier: a cell's own, or the caller's once a row has passed the policy.
func (p *Pass) as(mode charging, do func() error) error
```

`Pass` keeps the scratch space and the counts of the work in progress, and has no exported field. Limits stay in `Config`, since the kind says how they apply:

| Kind | Today | Limits on rows and time | Waits for memory among | A full node |
|---|---|---|---|---|
| `Start` | neither flag | as set | starts | refuses it |
| `Resume` | `Carried` | 8 times | starts | refuses it |
| `Replace` | `Live` and `Carried` | 8 times | commits | refuses only a user who grows and is large, or past 5/4 of the bound above the average |
| `Commit` | `Advance` | as set | commits | the same |

1. A set has one job at a time, on one goroutine. During `Pause` and `Wait` nobody else reads or changes its windows.
2. A caller that wants other behaviour wraps the `Worker`: a visitor's share of time, a refusal to wait for memory, or the timing of a sample. Nothing is set and restored.
3. `Set.rebuild` derives its own jobs, and a rival plan gets a copy of its favourite's. Once results begin to change, `Abandoned` is no longer asked.
4. A `Commit` job allocates nothing of its own. The closures of `uncharged` and `as` are on the path of each row, so they must not escape. Measure that first.

One function for the hidden-row rule was proposed, and is not enough. `scanner.admits` charges again from inside uncharged work, and `cell.refresh` and
the tracer go back to the mode in which they were made. Hence `as`. **Those two are not built:** `excuse` and `resume` remain.

`internal/base/memory` is built, with `Node`, `Account` and `Work`. It differs from the first plan in these ways:

- The zero `Node` is ready, and each part sets its own bound with `SetBound`. A constructor would have needed every part's defaults. A limit for all together, and the giving back of point 3, [found no use](partial-tables.md#one-account).
- `Add` and `TryAdd` serve holders that several goroutines change, such as a socket's backlog.
- `Requests` and `Streams` are uses too, since the gateway had a budget for each.
- A `Queue` carries its room, which is a share of the windows' bound.
- Summaries keep their own count, and `Engine.Advance` copies the current epoch's into an account. Nobody closes the summaries of an ended epoch, so they would have counted for ever.
- Payers are counted exactly, in a map. Windows had 16,384 shared counters, in which two users could meet.

1. **There are still two counts.** A user's own (`Limits.HeldBytes`) stays in `window`. It counts only visible rows, and alone can fail a query. The node's counts
   what is really held, so it can only have a query wait or try again.
2. The account counts and queues. Who is refused when it is full stays with each user of it, as in `checkNode` and `hasRoomFor`.
3. Under pressure, what can be read again goes first: the disk's cache, cold rows, summaries and the log's spare part. Then starts are refused. The log's writer never waits for a user.
4. An account tells the node only of steps of 2 KiB, as `Set.publish` does, so ordinary commits share no cache line.
5. Work that others wait for never calls `Grow` in a way that waits: it could be behind them. That is today's `ticket.sharing`.

**It deletes** the exported fields of `Pass`, `Pass.Idle`, `insist`, `excuse` and `resume`, and `runner.await` and `queue`. `window/admission.go` moves to `memory`.
These counters become accounts: `Counts.Bytes`, `WorkingBytes` and `users`, those of `livePlans` and `summary.Registry`, and the gateway's `Budget` and `backlogBytes`.

## B. Rebuilding a subscription

All six ways do the same: note what the client holds, get a window at some position under some identity and catalog, compare, and tell the client.

```go
package engine

// decide is pure. It reads no clock, table or scope.
func decide(to target, before held, now attempt) verdict

// rebuild opens windows for subscriptions of one session, and fills in their verdicts. It gives one on the whole connection.
func (r *runner) rebuild(to target, all []rebuilding, abandoned func() error) (stop *verdict)

// accept cannot fail, pause or wait.
func (sc *scope) accept(to target, all ...rebuilding)
```

A target has no position or identity, as it was first agreed to: every caller has already put those in the scope and the session. There is no `discard`, since a session
whose verdicts are not accepted leaves its scope, which closes its windows.

`decide` is this table:

| Cause | Job | Same rows and columns | Other rows or columns | Not known here | Error |
|---|---|---|---|---|---|
| `subscribed` | `Start` | | reset `initial` | go on waiting | end |
| `resumed` | `Resume` | keep | restart `mismatch` | park | past a limit, park until the present; no room, refuse; else restart `mismatch` |
| `migrated` | `Replace` | keep | edit; reset `schema` for other columns | park | end |
| `refreshed` | `Replace` | keep | restart `claims` | park | end |
| `joined` | `Replace` | keep | reset `mismatch` | park | end |
| `restarted` | `Start` | reset, for its reason | the same | park if `expired`; else end, to be tried again | end |

- A parked subscription whose answer is known again is reset, for the reason that parked it.
- A resumed one that its client calls stale stays parked until the present. One whose plan reads the token's times, under a new token, restarts for `claims`.
- Before a refresh is rebuilt, the arguments are bound under both tokens. Another user, role or argument makes it `restarted`, whatever the rows.
  Within one context, only the subscriptions that read the token's times are.

1. **Nothing that the client can see changes before `accept`,** and then all of it goes into one step at one position.
2. **Windows are disposable, and `held` is not.** Until `accept`, the session can be rebuilt from its `held` at the earlier position, in any scope. That is all that a withdrawal needs.
3. **A migration closes the old windows first,** then advances the set, then opens the new ones. So no row of the commit meets an old policy, and no new window inherits
   from an old one. In a scope of strangers, the rows of surviving windows are noted in `held` beforehand.
4. **A window survives** if its bound plan, its columns and the tables' shapes are unchanged (`survives`). It is not opened again. The work on migrations narrows
   `migration.touches` and `survives`, and needs nothing else of this interface.
5. **Nothing starts in the past.** For `subscribed` and `restarted`, the caller has proved the position (`scope.holds`). A client's word never earns it a whole result from an earlier one.
6. **A verdict follows from the target and `held`,** so every node reaches the same. Only a want of memory, disk or time differs, and that says to try again.
7. The caller holds a pin at the scope's position, and drives the scope. `rebuild` may pause and wait. It never picks a scope, or moves a session.

**It deleted** `reacquire`, `results`, `replace`, `reopen`, `announce`, `postpone`, `shownResult`, and one of a subscription's four plans. The code is no shorter, but the table above is in one place.
`withdraw.go` stays, as do the flags `marked` and `deferred`. The windows that survive a migration still put their edits straight into the step, by the path of an ordinary commit, and a withdrawal must undo that.

**Readiness.** A changed policy makes all nodes late at once, and they all failed `/readyz`, which left clients nowhere to go. Lateness that includes a migration's rebuilds now counts only after half
of `--history`, or once half of the peers are calm. Results are still marked stale. The rebuilds themselves are no faster than before.

**The option that lost:** a rebuild that changes *nothing* before its verdict, with new windows beside the old. It breaks rule 3, and both would count towards the
user's limit, so a migration could fail a query that fits.

## Who has which file of `engine`

Seven files held both jobs, and were split by moving declarations.

| Part | Files |
|---|---|
| Scheduling: who runs what, and when | `await`, `catchup`, `clock`, `commands`, `costs`, `engine`, `epoch`, `load`, `metrics`, `pool`, `proofs`, `retention`, `roster`, `runner`, `shard`, `turns`, `visitors`, `waiting`, `wake`, `worker` |
| Subscriptions: what a client is told | `apply`, `binding`, `catalogs`, `crowding`, `inspect`, `liveplans`, `migration`, `move`, `park`, `plans`, `present`, `refresh`, `reshape`, `resume`, `scope`, `session`, `snapshot`, `start`, `step`, `subscription`, `withdraw` |

Scheduling's fields of `scope` are in the embedded `schedule`. Those of `session` are under its `mu`.

| Direction | The calls that a new scheduler must keep, or change on both sides |
|---|---|
| Scheduling calls | `runner.apply`, `begin`, `send` and `rejoinIfStray`; `scope.advance`, `send`, `flush`, `close`, `closeAbandoned` and `holds`; `reshapes` and `migration.touchesScope` |
| Subscriptions call | `runner.pause`, `wait`, `catchUp`, `drive`, `repin`, `readAt`, `awaitProof`, `workTime` and `chooseGroup`; `session.enqueue` and `moveTo`; `epoch.newScope`, `join` and `leave` |

One goroutine drives a scope at a time, and gives it every commit that was routed to it, in order. It never flushes a position before all commits up to that are applied.
`rejoin` is the one function that still does both jobs: its scope stays on the roster, to hold the log, until `scope.retire`.

`simulation/planted_test.go` quotes lines of `resume.go`, `decide.go`, `rebuild.go`, `apply.go`, `plans.go`, `park.go`, `migration.go` and `engine.go`. Whoever moves one plants the same bug in its new place.
