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
