# Checking the promises from outside

Topic: Testing and measuring

## Problem

The audit answers queries with the nodes' own planner and executor, and follows the log with their
source. It also follows one history only. The fault tests needed a judge that shares none of that,
and that works while the database crashes or is restored.

## Options

1. **Ask the database as of each position.** Only the stand-in can, for 60 s, with the same executor.
2. **Check invariants only**, such as a constant sum. A skipped commit keeps the sum.
3. **Order all commits by a lock on one row, and model them.** No two commits would ever share a
   sync or a batch.
4. **Independent lanes, each with one writer.** The writer reads `pg_current_wal_lsn()` after each
   commit, so a position allows at most two states of the lane. Lanes share tables and commit together.

I chose 4, and built no other. It needs no sequence number in the result, so it also judges
`fanlight watch` with one query. Each attempt at a commit carries a fresh nonce, which tells the
writer the outcome after a crash and exposes a delivered commit that did not survive.

## Does it fail?

Bugs planted in the real code, one at a time, each against one fault test:

| bug | verdict |
|---|---|
| the node merges steps for everyone | 14 clients break P5's steps |
| one step in fifty is sent in two halves | 13 clients break P6 |
| every user gets the first user's claims | 21 breaches of P3/P7 |
| the last step of a replay is dropped | 17 faults, and 45 resets for a mismatch |
| stale after 3 s, not 2 | 15 faults, with 2.93 s unmarked |
| a node claims to be fresh at all times | clients stay on a cut-off node, and never turn live |

I expected the last to break the stale mark. It does not, because a node that gets no commits sends
no progress either, and the client marks the result itself.

## What it found

- A reader whose statuses reached its peers while its log did not kept the lease. The slot stood
  for 27 and 30 s more in two tries, and the longest pause was 8.4 s. It now gives way after 3 s:
  the slot let go in 0.2 and 0.3 s, and the longest pause was 4.7 s.
- On PostgreSQL, twenty changes of a role's membership at 400 commits a second skipped steps on
  every client. See `role-changes.md` for why that is accepted.

## Wrong guesses

- That nobody can tell whether a transaction had committed, once a crash has lost its answer and a restore has
  erased it. The checker accepted it unseen, which would have hidden a delivered commit that was never durable.
  The crashed disk can tell, so the tests now recover it at another address first.
- That a resume just past `--history` is reset. A node forgets 512 commits at a time, so an idle
  one replayed much more. The test first got 1,100 extra commits. A later check took those out
  again, and made the engine compare times, since the documents promised the reset.
- That a reset shows every commit that was confirmed before the reconnect. The node may be a few
  milliseconds behind, which showed only on two cores.
- That another user's cursor is a `mismatch`. It reads as a change of claims.

## Two blind spots of the outside recorder

**It never starts a rear lane.** A lane looks at a commit's width only at every 32nd scope, and the recorder's few identities
are spread over four shards: halfway through a run at 45c50a5f, `fanlight_rear_lanes_total` was 0 on all five nodes. So one run used a
build of 7419ec9c with `uncheckedMask: 1, wideSteps: 3` in `usualPace`. Four nodes had started 1,890 to 11,197 rear lanes each
within its first minute. It held through 12 faults and 67 migrations (seed 441076087).

**It misses a quick resume of `fanlight watch`.** Seed 400338606 at 45c50a5f reported two resets `roles` with no change in their span.
A reader that was cut off had doubted a change up to 0/15E712E8. Its successor began before that change, and doubted up to
0/15EABC08. Clients that moved from one to the other got both resets, as the guide says. The recorder allows that after a resume,
but `watch` prints none, so it takes a stale mark for one. These two moved in 1.5 s and were never stale. A library client with
the same positions passed. The rule is unchanged, and the run counts as failed.

## After inboxes, the census and partial tables

These runs had a lighter load than the recorder's default, and all but one were on PostgreSQL 18. None showed a wrong row, a leak or a lost commit.
Two more never got under way: one on overloaded cores, and one for too few commits.

| seed | commit | run | result |
|---|---|---|---|
| 106304981 | before 31cbd8f2 | all faults, on two overloaded cores | 20 resets, two slow recoveries, and the slot late once |
| 527783841 | 49db0646 | all faults, on the stand-in | the slot late once |
| 267068604 | 49db0646 | all faults, with 1 MiB for tables | the slot late once |
| 106304981 | 49db0646 | all disks emptied 14 times, amid 271 changes of columns | two resets |
| 106304981 | 720cfd48 | the same 4 times | held |
| 447080635 | 49db0646 | 17 faults at 3,400 commits a second | held |
| 27456741 | 7d0f1ea3 | all faults, alone on its cores | held |
| 868793635 | 5dc29a91 | 7 faults with 1 MiB, alone | held |

Neither failure is fixed.

- **The slot** was still behind 4 s after the reader was killed. In the two runs that were examined, that followed a huge transaction, on cores that another run shared. It was not compared with an earlier build.
- **The two resets** came when an unread column was added and dropped within 30 ms, and the next write had the table copied. The earlier build resets at any change of a column, which probably hid it. The first run's 20 had another reason, so they may have another cause.

## With the witness and receipts

A model that wrote none of the code added these promises to a copy of the recorder, and changed no existing rule.

| id | promise | how the copy checks it |
|---|---|---|
| W1 | A witness that is late, silent or cut costs only time. | The existing rules, under the faults below. |
| W2 | The witness counts towards the 8 connections. | The existing samples. |
| W3 | It leaves two senders free, and nodes work without it. | Not checked. The flag for `max_wal_senders = 3` was written, but there was no time to run it. |
| R1 | A wait for a receipt resolves only if the database has the commit. | Eight writers roll back one write in 12, and also ask about earlier receipts. |
| R2 | The results then include the write. | A result's position after the wait. |
| R3 | `lost` is never said of a commit that the database has. | The recorder's own slot. |
| R4 | `unknown` needs a write older than the history or the last copy. | Any is allowed once a fault has started a new history. |
| R5 | A wait goes on through an outage, and ends in one of the three outcomes. | It has 60 s. |

Each of R1 to R5 has a planted fault. The proxy delays only the connection that asks for the physical log. Seven faults come amid changes of policies and roles: it is late by 7 ms, 150 ms or 2.5 s, silent for 6 s,
closed with a migration on its way, closed at each try, or silent while the reader is killed. It is also late or closed at random beside all other faults.

Both runs were on PostgreSQL 18, at e59660d8 of the witness's branch. That is before the fixes of the witness's start, which a tester found and the recorder did not.

| seed | options | faults | steps | result |
|---|---|--:|--:|---|
| 137779956 | the copy, with `-owner -clients 24 -light 40 -herd 0 -rate 300 -no-probes` | 52 | 1,668,758 | `BROKEN`, by 690 violations. None is a wrong row, a leak, a gap or a ninth connection. |
| 341468678 | the defaults | 45 | | No verdict: its record was still being checked when the cores were due back. |

In the first, the witness passed 99,080 commits on 76 connections. All 7,525 waits kept R1 to R5: 6,650 were done, 574 lost and 301 unknown. All 95 planted faults were found.

| rule | count | belongs to, by its time and reason |
|---|--:|---|
| D2c, D2-roles-again, D2a | 134, 295, 1 | known-13: an outage or a takeover, under a login that may not read `pg_authid`. A few stale marks long after either were not traced. |
| D2g | 170 | 66 to known-12, which the recorder provokes, as may be some of the 67 amid overlapping faults. The others follow one harmless change at a takeover or in an outage, where known-62 lists only two. |
| D2b | 11 | known-14 |
| F1h | 1 | known-4 |
| D7x, D7 | 37, 4 | **Not listed.** A table with a key was copied after two changes of unread columns, 1.8 s apart, while the nodes were starved: "its columns changed in more than one way". |
| D7x, D7 | 5, 32 | **Not listed.** A table was copied after `TRUNCATE`, `TRUNCATE` and `VACUUM FULL` within 4 s, with no fault. |

Neither copy was compared with 0.3.0, and the first was not reproduced. The second was, later, for a table that had once got a column with a default. A rewrite forgets that default, and was taken for harmless only if
the table's own row had been updated once. The columns alone now decide: `TestATableThatIsTruncatedAndRewrittenNeedsNoCopy`.

**A wrong guess.** That seven cores would hold both runs at once. They were saturated, so the first had pauses of up to 37 s, and the second took 27 minutes for its faults. Checking the first one's record took about 25 minutes of CPU.

## With the warm standby, zones and transcripts

A model that wrote none of the code added eight faults and two flags to a copy of the recorder. It changed no rule, and [the patch](#the-patch) is below. The copy of the section before was not kept, so receipts went unchecked.
All runs were on PostgreSQL 18, with five nodes, `-no-probes`, 80 or 100 commits a second, and three or six shared cores. Only one had the herd. No verdict has a wrong row, a leak, a gap or a ninth connection, and each found all its planted faults.

| seed | commit | options | faults | steps | `BROKEN` by |
|---|---|---|--:|--:|---|
| 4712 | 4e62eed3 | a rehearsal, without the patch | 4 | 24,502 | P8 14, D7 8 |
| 887712519 | 384e6774 | `-zones`, all faults | 53 | 346,715 | D2a 146, D2b 5, F1h 1 |
| 668126265 | 384e6774 | `-standby listed`, all faults | 20 | | No verdict. It was stopped, since it starved the run above. |
| 440916516 | 384e6774 | `-standby listed`: failovers, migrations and the new faults | 23 | 79,689 | D2a 118, D2-roles-again 48, D2d 46, D7 28 |
| 532279258 | aabaa255 | `-no-physical -owner`: migrations and the new faults | 15 | 64,099 | D2-roles-again 223, D2c 56, D2g 22, D2b 18 |
| 392596473 | 6a263881 | the herd of 1,300: wide commits, restarts and a lost standby | 7 | 373,133 | Nothing: it held. |
| 326627998 | 6a263881 | `-zones`, with 1 MiB for tables: disks, copies and huge transactions | 14 | 58,560 | Nothing: it held. |

The 15 quick probes held at aabaa255.

| rule | belongs to, by its time and reason |
|---|---|
| P8 | No bug. The scribe's look at the catalogs had a `WITH` query named `members`, as one of the recorder's tables is. That was renamed for the later runs. |
| D2a | known-24. In the second and fourth row only some queries were reset. In the fourth those followed the namesakes that the recorder had made. |
| D2b, D2-roles-again, D2d | known-14 at a takeover or a failover just after a change of roles, and known-13 under the owner's login |
| D2c, D2g | known-13 and known-62: an outage of all nodes |
| D7 | One new empty partition reset its parent's readers: 28 while the reader was catching up after a failover, which is known-62. The rehearsal's 8 came with no fault, seconds after the start. That may be known-63, and was not traced. |
| F1h | known-4 |

### What the recorder still does not check

| the manual promises | only checked by |
|---|---|
| Receipts and their three outcomes; `lastToken`; a result that goes on after a cut; `keep` | own tests |
| Two WAL senders stay free; the witness leaves when it lags, and comes back within a minute | own tests. The copy checks only that its loss costs no answer. |
| A transcript that differs from the stream stops transcripts and copies all tables; `--db-logical-only` | own tests. The recorder's columns have few types. |
| The lease moves near the database; the standby is in another zone; one link enters a zone; a rolling restart moves the lease once | the simulation |
| A restarted node has its indexes when it is ready; the warning from half of the slot's cap | own tests |
| A first copy always ends; a large table's copy goes on from its last range | own tests. The recorder's tables are too small. |
| Tenants and queries take equal turns; a full server costs the reader no session; certificates and passwords are read at each login | own tests and `checks/` |

### A generator for the fence

The recorder's migrations are plain ones, so a second program aimed at what the gate excuses. It closed and opened nine kinds of access, and wrote a forbidden value in between. Each migration ran beside temporary tables, savepoints,
a wait for a lock or a large write. Some were prepared, and some were left logged and unseen, waiting for an absent standby. It also compared results with PostgreSQL's after backfills with their own migrations,
after rewrites, and after roles and built names that came and went.

Twelve runs of 40 to 100 s found nothing. They made 525 such cycles, 497 backfills, 355 series of rewrites and 63 takeovers, with and without the physical log. A planted bug, which excused a large transaction past its commit, was found after 35 s.

**A wrong guess.** That 275 backfills in a row tested the early stream. The second one that was refused left the node on whole commits. Later runs restarted the node after each refusal.

### The patch

```diff
--- cluster.go
+++ cluster.go
@@ -194,6 +194,9 @@
 		}
 		must(p.tool("initdb", "-U", "postgres", "--locale=C.UTF-8", "--no-sync"))
 		must(os.WriteFile(filepath.Join(p.dir, "postgresql.auto.conf"), []byte("max_slot_wal_keep_size = '8GB'\n"), 0o600))
+		if *noPhysical {
+			must(os.WriteFile(filepath.Join(p.dir, "pg_hba.conf"), []byte("host all all 127.0.0.1/32 trust\n"), 0o600))
+		}
 	}
 	atExit(func() { signalAll(p.pids(), syscall.SIGCONT); p.stop("immediate") })
 	p.start()
@@ -396,6 +399,9 @@
 		db = strings.Replace(db, loop(n.viaDB), loop(ports[0])+","+loop(ports[1]), 1)
 	}
 	cmd.Env = append(os.Environ(), "FANLIGHT_JWT_SECRET="+jwtSecret, "FANLIGHT_CLUSTER_SECRET="+clusterSecret, "FANLIGHT_DB="+db)
+	if *zones {
+		cmd.Env = append(cmd.Env, fmt.Sprint("FANLIGHT_ZONE=zone-", n.index%3))
+	}
 	n.spawn(cmd)
 }
 
--- main.go
+++ main.go
@@ -42,6 +42,8 @@
 	switchers    = flag.Int("switchers", 8, "further clients, up to 24, that refresh or resume under other claims")
 	keepDir      = flag.Bool("keep", false, "keep the logs and the results")
 	keepWire     = flag.Bool("wire", false, "with -keep, also keep the raw clients' messages")
+	zones        = flag.Bool("zones", false, "nodes are in three zones, and whole zones are lost")
+	noPhysical   = flag.Bool("no-physical", false, "the server refuses its physical log")
 	noProbes     = flag.Bool("no-probes", false, "leave out the quick probes that end a run")
 	probes       = flag.String("probes", "", "run these probes of DDL and roles instead; 'all' for all")
 )
@@ -505,6 +507,55 @@
 			throttle(func() []int { return pids }, 7*second, rng)
 		}},
 
+		{name: "successor: kill the standby at a migration", do: func() { n := role("standby"); anyMigration(); kill(n); hold(3 * second); c.start(n) }},
+		{name: "successor: kill the standby, and soon the reader", do: func() {
+			reader, next := role("reader"), role("standby")
+			kill(next)
+			soon(600)
+			kill(reader)
+			time.Sleep(2 * second)
+			c.startAll()
+		}},
+		{name: "successor: pause the standby 4 s, and kill the reader", do: func() {
+			reader := role("reader")
+			pauseAside(role("standby"), 4*second)
+			kill(reader)
+			time.Sleep(4500 * time.Millisecond)
+			c.start(reader)
+		}},
+		{name: "zone: kill the reader's", do: func() {
+			zone := role("reader").index % 3
+			kill(slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.index%3 != zone })...)
+			hold(4 * second)
+			c.startAll()
+		}},
+		{name: "sender: stop the logical one 4 s amid migrations", do: func() {
+			pids := pg.sendersOf(true)
+			signalAll(pids, syscall.SIGSTOP)
+			beside(func() { time.Sleep(4 * second); signalAll(pids, syscall.SIGCONT) }, func() { time.Sleep(second); bulk(); anyMigration() })
+		}},
+		{name: "sender: stop the logical one 3 s, and kill the reader", do: func() {
+			n, pids := role("reader"), pg.sendersOf(true)
+			signalAll(pids, syscall.SIGSTOP)
+			time.Sleep(1500 * time.Millisecond)
+			kill(n)
+			time.Sleep(1500 * time.Millisecond)
+			signalAll(pids, syscall.SIGCONT)
+			c.start(n)
+		}},
+		{name: "witness: stop it 4 s amid migrations", do: func() {
+			pids := pg.sendersOf(false)
+			signalAll(pids, syscall.SIGSTOP)
+			beside(func() { hold(4 * second); signalAll(pids, syscall.SIGCONT) }, func() { anyMigration(); time.Sleep(second); anyMigration() })
+		}},
+		{name: "witness: end it at three migrations", do: func() {
+			for range 3 {
+				pids := pg.sendersOf(false)
+				beside(func() { signalAll(pids, syscall.SIGTERM) }, anyMigration)
+				time.Sleep(1500 * time.Millisecond)
+			}
+		}},
+
 		{name: "overlapping faults", do: func() {
 			// Only one node at a time is without its own disk, so no new history is due.
 			var wg sync.WaitGroup
@@ -547,6 +598,9 @@
 		}},
 	}
 	faults = slices.DeleteFunc(faults, func(f fault) bool {
+		if kind, _, _ := strings.Cut(f.name, ":"); kind == "zone" && !*zones || kind == "sender" && *standIn || kind == "witness" && (*standIn || *noPhysical) {
+			return true
+		}
 		return *standIn && strings.Contains(f.name, "PostgreSQL") || *standby == "" && strings.HasPrefix(f.name, "standby") || *migrateEvery == 0 && strings.HasPrefix(f.name, "harmless, known")
 	})
 	faults = slices.Repeat(faults, *repeat)
--- starve.go
+++ starve.go
@@ -112,3 +112,18 @@
 	}
 	return pids
 }
+
+// sendersOf gives the process that sends the nodes the logical log, or else the physical one.
+func (p *postgres) sendersOf(logical bool) (pids []int) {
+	waitFor(5*time.Second, func() bool {
+		for _, r := range p.try(fmt.Sprint("SELECT pid FROM pg_stat_replication WHERE application_name LIKE 'fanlight%' AND (pid IN (SELECT active_pid FROM pg_replication_slots)) IS TRUE = ", logical)) {
+			pid, _ := strconv.Atoi(r[0])
+			pids = append(pids, pid)
+		}
+		return pids != nil
+	})
+	if pids == nil {
+		say("no such sender")
+	}
+	return pids
+}
```

## With revocations, cold writes and the changed collector

A model that wrote none of the code added revocations to the copy above, and changed no rule. About every two seconds, beside all faults, it opens a stream and a socket at each node with a new token, and runs `fanlight revoke` at a random node.

| id | promise | how the copy checks it |
|---|---|---|
| V1 | The nodes close that token's connections within a second. | If no node was away, none sends a commit from 1.1 s after the command. |
| V2 | They refuse the token, also after a restart with an old or empty disk. | Each node is asked a one-shot query with such tokens up to 25 times a second. One that was away is excused until it restarts. |
| V3 | A node that was away closes them within a second of its return. | None is open 1.1 s after the recovery from each fault. |

The first revocation of each run names another token, and must break all three. They end with the loss of all disks, as the manual says.
All runs had five nodes on PostgreSQL 18, and ten cores between them on a busy machine. A light load is `-clients 24 -light 40 -herd 0`. No verdict has a wrong row, a leak, a gap, a ninth connection or a breach of V1 to V3.

| seed | commit | build | options | faults | steps | revocations | `BROKEN` by |
|---|---|---|---|--:|--:|--:|---|
| 1023678305 | fe19db2b | plain | light, `-rate 200 -zones`, 1 MiB for tables, all faults | 53 | 916,019 | 239 | D2a 130, D7x 78, D2g 43, D2b 8, D2-roles-again 2, F1h 1, G1-slow 1, and a missed planted fault |
| 583205250 | 50cff7f5, with the fix of 68a05b8c | packages' | light, `-rate 100`: kills, disks and pauses. One node each had `gccheckmark`, `GOGC=30` and two cores. | 14 | 108,547 | 48 | D2a 67 |
| 237432101 | b0d4142b | packages' | light, `-rate 200 -standby listed`: three failovers | 5 | 64,093 | 27 | D2a 155, D2d 77, D2-roles-again 72 |
| 174360978 | b0d4142b | packages' | the default load: kills, wide commits and the witness | 10 | 1,087,960 | 35 | P8 15 |
| 670135228 | 52fb4c76 | plain | the default load: kills, cuts, the standby node, the sender and overlapping faults | 18 | 2,322,805 | 68 | Nothing: it held. |

Only the last had the 15 quick probes, which held. The first run read the disk 485,861 times, and checked 12,039 patches. These nodes' heaps are mostly too small for a gentle cycle, so the packages' build tried its batches here, and [other trials](bugs/gentle-cycle-leaves-waiters.md) its turns.
Two more runs of that build were stopped with no verdict. In 638333958, `GODEBUG=clobberfree=1` wrote to the 16 GiB that a node reserves for huge pages. In 216148475, 17 faults took six minutes on three cores, which was too slow.

| rule | belongs to, by its time and reason |
|---|---|
| D2a | known-24, at a reload, a restart or a promotion |
| D2b, D2d, and D2-roles-again at a failover | known-14 |
| D2g | known-12: the dropped partition that the recorder provokes |
| D7x | The copy after two changes of unread columns while nodes are starved, as above. It came twice, with the changes 8 ms and 1.6 s apart. The first run's two D2-roles-again are that table's readers, left behind for its copy. |
| F1h | known-4 |
| G1-slow | known-21: 48 s after a huge transaction, on three saturated cores |
| P8 | No bug. After a namesake of `accounts` was dropped, the fence's look at the catalog had the parameter `relation 16390 accounts`. The recorder allows a table's name only as a whole parameter. The rule is unchanged, and the run counts as failed. |
| The missed fault | No bug. It backdates a client's first result, and a node that was behind had refused that subscription. |

This copy does not check receipts, the outbox, `--undo`, `--newer-too` or the audit log. No run used `-owner`, `-stand-in` or `-no-physical`, and none had all faults at the default load.

**A wrong guess.** That ten cores would not carry the default load. Alone on them, ten faults took 87 s. What starved the first runs was sharing those cores with each other, a benchmark and builds.

### The revocations' patch

It follows the one above.

```diff
--- main.go
+++ main.go
@@ -645,6 +645,8 @@
 		}
 	}}
 	caughtUp(steady)
+	revocations := &revoker{c: c, caught: map[string]bool{}}
+	go revocations.run(rand.New(rand.NewSource(*seed - 1)))
 	summaries := 0
 	for _, f := range append([]fault{calm, first}, faults...) {
 		if f.newHistory {
@@ -659,6 +661,8 @@
 			found = append(found, violation{"P4", fmt.Sprintf("the cluster or its clients did not recover from %q", f.name), now()})
 			break
 		}
+		readyAt := now()
+		time.AfterFunc(1100*time.Millisecond, func() { revocations.recovered(readyAt) })
 		time.Sleep(time.Duration(800+rng.Intn(700)) * time.Millisecond)
 	}
 
@@ -769,6 +773,8 @@
 	caught, missed := w.plant(records[0], records[1], samples)
 	caughtToo, missedToo := w.plantOthers(c, l, records, shots.list)
 	caught, missed = caught+caughtToo, append(missed, missedToo...)
+	unrevoked, missedToo := revocations.verdict()
+	found, caught, missed = append(found, unrevoked...), caught+3-len(missedToo), append(missed, missedToo...)
 
 	// The probes come after the model's work, which would starve them.
 	probed, probeCount := runProbes(map[bool]string{false: "quick", true: "no such probe"}[*noProbes])
--- revoke.go
+++ revoke.go
@@ -0,0 +1,199 @@
+package main
+
+// Revocations beside all faults. The rules are those of security.md's "Ending a user's access".
+
+import (
+	"bufio"
+	"context"
+	"encoding/json"
+	"fmt"
+	"math/rand"
+	"net/url"
+	"os/exec"
+	"slices"
+	"strings"
+	"sync"
+	"sync/atomic"
+	"time"
+
+	"github.com/fanlight/fanlight/client"
+)
+
+type revoked struct {
+	token   string
+	at      time.Duration // when the command had succeeded
+	pids    []int64       // the nodes' processes then
+	all     bool          // none was away
+	planted bool          // another token was revoked in its place
+	open    atomic.Int64  // streams and sockets
+	// late is the primary's position a second after the command.
+	late atomic.Uint64
+}
+
+type revoker struct {
+	c *cluster
+	sync.Mutex
+	list                              []*revoked
+	found                             []violation
+	caught                            map[string]bool
+	failed, partial, refused, reached atomic.Int64
+}
+
+func (v *revoker) report(r *revoked, rule, text string) {
+	v.Lock()
+	defer v.Unlock()
+	if r.planted {
+		v.caught[rule] = true
+	} else if !restoreIsNear.Load() { // The list goes with the last disk.
+		v.found = append(v.found, violation{rule, fmt.Sprintf("at %v, revoked at %v: %s", now(), r.at, text), now()})
+	}
+}
+
+// hold keeps a stream and a socket at a node, and returns once they have had their first results or a second has passed.
+func (v *revoker) hold(ctx context.Context, r *revoked, n *node) {
+	first := make(chan struct{}, 2)
+	follow := func() func(uint64) {
+		count := 0
+		return func(position uint64) {
+			if count++; count == 1 {
+				v.reached.Add(1)
+				first <- struct{}{}
+			}
+			if late := r.late.Load(); late != 0 && position > late && count > 0 {
+				count = -1 << 30
+				v.report(r, "V1", fmt.Sprint("node ", n.index, " sent a commit from over a second later"))
+			}
+		}
+	}
+	sql := queries[accountsQuery].sql
+	go func(saw func(uint64)) {
+		answer, err := post(ctx, loop(n.listen), "/live", r.token, "application/x-www-form-urlencoded", []byte(url.Values{"sql": {sql}, "param": queries[accountsQuery].params(identities[0])}.Encode()))
+		if err != nil {
+			return
+		}
+		defer answer.Body.Close()
+		r.open.Add(1)
+		defer r.open.Add(-1)
+		in := bufio.NewScanner(answer.Body)
+		for in.Buffer(nil, 16<<20); in.Scan(); {
+			var line struct{ Position string }
+			if data, ok := strings.CutPrefix(in.Text(), "data: "); ok && json.Unmarshal([]byte(data), &line) == nil && line.Position != "" {
+				saw(parseLSN(line.Position))
+			}
+		}
+	}(follow())
+	saw, connected := follow(), false
+	socket, err := client.New(client.Config{URLs: []string{"ws://" + loop(n.listen)}, Token: r.token, OnEvent: func(e *client.Event) {
+		switch {
+		case e.Kind == client.EventStep:
+			saw(uint64(e.Position))
+		case e.Kind == client.EventConnected && !connected:
+			connected = true
+			r.open.Add(1)
+		case (e.Kind == client.EventDisconnected || e.Kind == client.EventFailed) && connected:
+			connected = false
+			r.open.Add(-1)
+		}
+	}})
+	must(err)
+	context.AfterFunc(ctx, func() { socket.Close() })
+	q := client.Query{SQL: sql}
+	for _, p := range queries[accountsQuery].params(identities[0]) {
+		q.Params = append(q.Params, client.Text(p))
+	}
+	socket.Subscribe(q)
+	waitFor(time.Second, func() bool { return len(first) == 2 })
+}
+
+// ask gives the status of a one-shot query, or 0.
+func (v *revoker) ask(r *revoked, n *node) int {
+	ctx, cancel := context.WithTimeout(bg, 3*time.Second)
+	defer cancel()
+	answer, err := post(ctx, loop(n.listen), "/query", r.token, "application/json", []byte(`{"queries":[{"sql":"SELECT 1"}]}`))
+	if err != nil {
+		return 0
+	}
+	answer.Body.Close()
+	if answer.StatusCode == 401 {
+		v.refused.Add(1)
+	}
+	return answer.StatusCode
+}
+
+func (v *revoker) revoke(serial int, rng *rand.Rand) {
+	r := &revoked{planted: serial == 0, token: sign(fmt.Sprintf(`{"sid":"s%d",%s`, serial, identities[0].claims(time.Now().Unix()+3600, 0)[1:]))}
+	ctx, cancel := context.WithCancel(bg)
+	var holding sync.WaitGroup
+	for _, n := range v.c.nodes {
+		holding.Go(func() { v.hold(ctx, r, n) })
+	}
+	holding.Wait()
+	claim := map[bool]string{false: fmt.Sprint("sid=s", serial), true: "sid=other"}[r.planted]
+	out, err := exec.Command(binary_, "revoke", "--json", "--admin", loop(v.c.nodes[rng.Intn(len(v.c.nodes))].admin), "--claim", claim).Output()
+	var told struct{ Stored []string }
+	if err != nil || json.Unmarshal(out, &told) != nil {
+		v.failed.Add(1)
+		cancel()
+		return
+	}
+	r.at, r.all = now(), len(told.Stored) >= len(v.c.nodes)
+	for _, n := range v.c.nodes {
+		r.pids = append(r.pids, n.pid.Load())
+	}
+	if time.AfterFunc(map[bool]time.Duration{false: 90 * time.Second, true: 30 * time.Second}[r.planted], cancel); r.all {
+		time.AfterFunc(1100*time.Millisecond, func() { r.late.Store(primaryPosition.Load()) })
+	} else {
+		v.partial.Add(1)
+	}
+	v.Lock()
+	v.list = append(v.list, r)
+	v.Unlock()
+}
+
+func (v *revoker) sofar() []*revoked { v.Lock(); defer v.Unlock(); return slices.Clone(v.list) }
+
+func (v *revoker) run(rng *rand.Rand) {
+	over := func() bool { return finished.Load() || restoreIsNear.Load() }
+	for i, n := range v.c.nodes {
+		go func() {
+			for own := rand.New(rand.NewSource(*seed + int64(i))); !over(); time.Sleep(40 * time.Millisecond) {
+				list, pid := v.sofar(), n.pid.Load()
+				if len(list) == 0 {
+					continue
+				}
+				r := list[max(0, len(list)-1-own.Intn(3))]
+				if own.Intn(4) == 0 {
+					r = list[own.Intn(len(list))]
+				}
+				if v.ask(r, n) == 200 && (r.all || pid != r.pids[i]) {
+					v.report(r, "V2", fmt.Sprint("node ", i, " answered its token; restarted since: ", pid != r.pids[i]))
+				}
+			}
+		}()
+	}
+	for serial := 0; !over(); serial++ {
+		v.revoke(serial, rng)
+		time.Sleep(time.Duration(rng.Intn(3000)) * time.Millisecond)
+	}
+}
+
+// recovered is called with the time by which all nodes were ready again, over a second ago.
+func (v *revoker) recovered(at time.Duration) {
+	for _, r := range v.sofar() {
+		if r.at < at && now()-r.at < 80*time.Second && r.open.Load() > 0 {
+			v.report(r, "V3", "a connection is still open")
+		}
+	}
+}
+
+func (v *revoker) verdict() (found []violation, missed []string) {
+	v.Lock()
+	defer v.Unlock()
+	say("revocations=%d with_nodes_away=%d command_failed=%d connections=%d refusals=%d", len(v.list), v.partial.Load(), v.failed.Load(), v.reached.Load(), v.refused.Load())
+	for _, rule := range []string{"V1", "V2", "V3"} {
+		if !v.caught[rule] {
+			missed = append(missed, rule+", for a token that was not revoked")
+		}
+	}
+	return v.found, missed
+}
```

## Before the release of 0.4.0

A model that wrote none of the code ran these on the packages' build of 15c1ca02, with five nodes and PostgreSQL 18. The first is the recorder itself, on nine cores. The others are the copy above, two at a time on four cores each, with
`-herd 0 -light 40 -no-probes`. That copy checks R1 to R5 again, with ten waits a second, and sets `max_wal_size = 192MB` to save disk. It changes no rule. No verdict has a wrong row, a leak, a gap, or a breach of V1 to V3, R1 to R3 or R5, and each found all its planted faults.

| seed | options | clients | faults | steps | `BROKEN` by |
|---|---|--:|--:|--:|---|
| 874956763 | the defaults: all faults, 400 commits a second, and the 15 quick probes, which held | 1,849 | 45 | 6,601,309 | D2a 3,190, D2g 514, D2n 207, D2b 25, D2-roles-again 4, F1h 1, P8 1 |
| 607273921 | `-owner -clients 24 -rate 150`, all faults | 117 | 52 | 664,912 | D2a 275, D7x 144, D2-roles-again 88, D2g 2, D7 2, F1h 1 |
| 121733674 | `-stand-in -clients 16 -rate 100`: kills, the primary, migrations and overlapping faults | 109 | 34 | 228,109 | Nothing: it held. |
| 586990730 | `-no-physical -clients 24 -rate 150`, 1 MiB for tables, all faults. Its cores were saturated. | 117 | 50 | 824,682 | D2a 162, D7 79, D2g 42, D2b 24, D7x 19, R4 16, P8 5, G1-slow 3, F1h 1 |
| 459033467 | `-standby listed -zones -clients 16 -rate 100`: seven failovers, a lost zone and overlapping faults | 109 | 11 | 142,878 | D2a 115 |

| rule | belongs to, by its time and reason |
|---|---|
| D2a | known-24 |
| D2b | known-14: a reader that was cut off just after a migration. Ten were stale marks beside the dropped namesake below. |
| D2g | 238 to known-12's dropped partition. Over 300 followed [a namesake that was dropped during a takeover](bugs/catalog-dropped-tenant-resets-others.md), which the known issues lacked. A few followed a column's change at a takeover: known-62. |
| D2n | The same namesake, at the next migration. |
| D2-roles-again | Under the owner's login, one takeover amid overlapping faults: known-13. The first run's four were stale marks for a dropped namesake. |
| D7x, D7, and the five P8 | [Two changes of one table in one look](bugs/record-two-changes-copy-table.md), here 40 ms to 1.1 s apart. |
| G1-slow | known-21: 41 to 53 s on saturated cores |
| R4 | Waits for writes of the last 7 s ended `unknown`, two seconds after two nodes had taken a peer's checkpoint. The protocol allows that, and the TypeScript page now names the case. |
| F1h | known-4 |
| The first run's P8 | Probably no bug, but the run counts as failed. See below. |

**The ninth connection** was in one sample, as the paused primary woke. It had the two streams, and seven ordinary connections of a role whose limit of 6 PostgreSQL was enforcing in those milliseconds.
But `pg_stat_activity` is not read at one moment. With no Fanlight at all, nine programs that kept logging in under a limit of 6 showed as 7 in 2 of 171,393 samples. The rule is unchanged.

**Seed 60324576** of [the new reader's search](retracing.md#measured) was not kept, so this goes by its names. D2a is known-24, D2b known-14, and D2c and D2-roles-again known-13. D7x is the two changes in one look.
So, probably, are its P8 and D7: `VACUUM FULL` alone in an outage copies nothing in the fence's tests, and beside a new or dropped column it does.

**The manual** has the same ten promises as before its rewrite. It had lost one condition of a failover without a reset, that the standby has every commit that nodes have read, which is back.
No run checks the idle cluster, the outbox, or a full node's refusals. The one empty partition's reset just after a start did not come again, and is listed with known-63.

### The receipts' patch

It follows the two above.

```diff
--- cluster.go
+++ cluster.go
@@ -193,7 +193,7 @@
 			must(command("chown", "postgres", home))
 		}
 		must(p.tool("initdb", "-U", "postgres", "--locale=C.UTF-8", "--no-sync"))
-		must(os.WriteFile(filepath.Join(p.dir, "postgresql.auto.conf"), []byte("max_slot_wal_keep_size = '8GB'\n"), 0o600))
+		must(os.WriteFile(filepath.Join(p.dir, "postgresql.auto.conf"), []byte("max_slot_wal_keep_size = '8GB'\nmax_wal_size = '192MB'\n"), 0o600))
 		if *noPhysical {
 			must(os.WriteFile(filepath.Join(p.dir, "pg_hba.conf"), []byte("host all all 127.0.0.1/32 trust\n"), 0o600))
 		}
--- main.go
+++ main.go
@@ -647,6 +647,8 @@
 	caughtUp(steady)
 	revocations := &revoker{c: c, caught: map[string]bool{}}
 	go revocations.run(rand.New(rand.NewSource(*seed - 1)))
+	var waits []wait
+	l.wg.Go(func() { waits = waitForReceipts(l, c.addresses()) })
 	summaries := 0
 	for _, f := range append([]fault{calm, first}, faults...) {
 		if f.newHistory {
@@ -775,6 +777,8 @@
 	caught, missed = caught+caughtToo, append(missed, missedToo...)
 	unrevoked, missedToo := revocations.verdict()
 	found, caught, missed = append(found, unrevoked...), caught+3-len(missedToo), append(missed, missedToo...)
+	unkept, missedToo := judgeWaits(waits, w.lines[0])
+	found, caught, missed = append(found, unkept...), caught+5-len(missedToo), append(missed, missedToo...)
 
 	// The probes come after the model's work, which would starve them.
 	probed, probeCount := runProbes(map[bool]string{false: "quick", true: "no such probe"}[*noProbes])
--- receipts.go
+++ receipts.go
@@ -0,0 +1,113 @@
+package main
+
+// Waits for receipts beside all faults, until the history may change. The rules are those of typescript.md's "Your own writes".
+
+import (
+	"context"
+	"errors"
+	"fmt"
+	"slices"
+	"sync"
+	"time"
+
+	"github.com/fanlight/fanlight/client"
+)
+
+type wait struct {
+	serial   int64
+	from, to time.Duration
+	outcome  error
+	position uint64 // the result's, afterwards
+}
+
+// waitForReceipts rolls back one write in 12. It gives the waits once the load has stopped.
+func waitForReceipts(l *load, addresses []string) (waits []wait) {
+	var mu sync.Mutex
+	var waiting sync.WaitGroup
+	var clients []*client.Client
+	var subs []*client.Subscription
+	for i := range addresses {
+		c, err := client.New(client.Config{URLs: urls(addresses, i), Token: identities[0].token(0)})
+		must(err)
+		defer c.Close()
+		q := client.Query{SQL: queries[accountsQuery].sql}
+		for _, p := range queries[accountsQuery].params(identities[0]) {
+			q.Params = append(q.Params, client.Text(p))
+		}
+		clients, subs = append(clients, c), append(subs, c.Subscribe(q))
+	}
+	waitFor(30*time.Second, func() bool {
+		return !slices.ContainsFunc(subs, func(s *client.Subscription) bool { return s.Result().State != client.Live })
+	})
+	all, cancelAll := context.WithCancel(bg)
+	defer cancelAll()
+	for w := l.writer(*seed*100 + 31); !l.stop.Load() && !restoreIsNear.Load(); time.Sleep(100 * time.Millisecond) {
+		var rows [][]string
+		w.run("receipt", func() {
+			if w.transfer(); w.err == nil {
+				rows, w.err = ask(w.conn, client.ReceiptSQL)
+			}
+			if w.rng.Intn(12) == 0 {
+				w.err = errRollBack
+			}
+		})
+		if rows == nil {
+			continue
+		}
+		i, one := w.rng.Intn(len(clients)), wait{serial: w.tx.serial, from: now()}
+		waiting.Go(func() {
+			ctx, cancel := context.WithTimeout(all, time.Minute)
+			defer cancel()
+			one.outcome = clients[i].WaitForWrite(ctx, rows[0][0])
+			one.to, one.position = now(), uint64(subs[i].Result().Position)
+			mu.Lock()
+			defer mu.Unlock()
+			if !restoreIsNear.Load() {
+				waits = append(waits, one)
+			}
+		})
+	}
+	if restoreIsNear.Load() {
+		cancelAll()
+	}
+	waiting.Wait()
+	return waits
+}
+
+func (one wait) judge(ends map[int64]uint64) (rule string) {
+	switch end := ends[one.serial]; {
+	case one.outcome == nil && end == 0:
+		return "R1"
+	case one.outcome == nil && one.position < end:
+		return "R2"
+	case one.outcome == client.ErrLostWrite && end != 0:
+		return "R3"
+	case one.outcome == client.ErrUnknownWrite:
+		return "R4"
+	case one.outcome != nil && one.outcome != client.ErrLostWrite:
+		return "R5"
+	}
+	return ""
+}
+
+func judgeWaits(waits []wait, tl *timeline) (found []violation, missed []string) {
+	ends, outcomes := map[int64]uint64{}, map[string]int{}
+	for i, tx := range tl.commits {
+		ends[tx.serial] = tl.ends[i]
+	}
+	for _, one := range waits {
+		outcomes[map[bool]string{true: "done", false: "not_done"}[one.outcome == nil]]++
+		if rule := one.judge(ends); rule != "" {
+			found = append(found, violation{rule, fmt.Sprintf("the wait from %v to %v gave %v at %s; its commit ends at %s", one.from, one.to, one.outcome, showLSN(one.position), showLSN(ends[one.serial])), one.from})
+		}
+	}
+	say("receipts=%s", counts(outcomes))
+	real := tl.commits[0].serial
+	for rule, one := range map[string]wait{"R1": {serial: -1}, "R2": {serial: real, position: ends[real] - 1}, "R3": {serial: real, outcome: client.ErrLostWrite},
+		"R4": {serial: real, outcome: client.ErrUnknownWrite}, "R5": {serial: real, outcome: errors.New("another")}} {
+		if one.judge(ends) != rule || outcomes["done"] == 0 {
+			missed = append(missed, rule)
+		}
+	}
+	return found, missed
+}
```
