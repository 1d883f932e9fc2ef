package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/e2e/faults/checker"
	"github.com/fanlight/fanlight/internal/lab/local"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/serve/auth"
)

var (
	flipRounds     = flag.Int("flip-rounds", 24*len(guards), "the number of rounds, of all guards together, in TestAccessIsTakenAndGivenBackBesideWrites")
	roundsPerFault = flag.Int("flip-rounds-per-fault", 8, "how many of those rounds have one failure among them")
	// allManaged tries every guard with the weaker login of a managed service; what more that finds was not measured. It
	// is off so that the test also covers a superuser's setup. Turn it on for long runs after a change to the fence. See
	// journal/following-from-outside.md.
	allManaged = flag.Bool("flip-managed", false, "set up Fanlight without a superuser for every guard")
	onlyFault  = flag.String("flip-fault", "", "have only the failures whose names contain this")
	onlyGuards = flag.String("flip-guards", "", "try only the guards whose names match this pattern")
	// busyWith has rounds begin while the fence passes commits by a census. Each guard then takes a core, so the full
	// suite has it for some. Try all after a change to the census. See journal/census.md.
	busyWith = flag.String("flip-busy", "", "commit thousands of writes a second beside each round, with this PL/pgSQL statement, such as NULL, in one of 80")
)

// A round forbids a table, writes a secret to it, removes that and restores access, in one to four
// transactions. Afterwards the catalog says what it said before. Each guard has a cluster to itself,
// because a reset for one change would hide that another was missed.
func TestAccessIsTakenAndGivenBackBesideWrites(t *testing.T) {
	t.Parallel()
	faults := slices.DeleteFunc(slices.Clone(flipFaults), func(f flipFault) bool { return !strings.Contains(f.name, *onlyFault) })
	var total atomic.Int64
	t.Cleanup(func() { t.Logf("%d rounds", total.Load()) })
	wanted := regexp.MustCompile(*onlyGuards)
	for _, g := range guards {
		if !wanted.MatchString(g.name) {
			continue
		}
		t.Run(g.name, func(t *testing.T) {
			t.Parallel()
			f := startFlips(t, g)
			for round := range (*flipRounds + len(guards) - 1) / len(guards) {
				f.next.during = fmt.Sprint("round ", round)
				if (round+1)%*roundsPerFault == 0 {
					fault := faults[round / *roundsPerFault % len(faults)]
					f.next.during += ", with " + fault.name
					before := client.Position(f.latest.Load())
					fault.round(f)
					f.noteFault(before, fault)
				} else {
					f.ordinaryRound()
				}
				total.Add(1)
			}
			for _, fault := range f.finish() {
				t.Error(fault)
			}
		})
	}
}

func TestPlantedLeaksAndGapsAreFound(t *testing.T) {
	t.Parallel()
	for want, plant := range map[string]func(*flips){
		aLeak: func(f *flips) {
			f.guard.forbid, f.guard.restore = "SELECT", "SELECT"
			for range 10 {
				f.round()
			}
		},
		aWrongClaim: func(f *flips) { f.sql("UPDATE docs SET body = 'x'") },
		aSilentGap: func(f *flips) {
			// The timeline has two commits where the database has one.
			f.next.docs++
			f.timeline = append(f.timeline, f.next)
			f.timeline[len(f.timeline)-1].by = f.position()
		},
		aNeedless: func(f *flips) { f.sql("ALTER TABLE aside.counter ALTER n TYPE bigint") },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			f := startFlips(t, guards[0])
			plant(f)
			if faults := f.finish(); !slices.ContainsFunc(faults, func(fault string) bool { return strings.HasPrefix(fault, want) }) {
				t.Errorf("the faults are %q", faults)
			}
		})
	}
}

type flipFault struct {
	name  string
	round func(*flips)
	// blinds is set if no node stays connected, and restarts if PostgreSQL does not stay up.
	blinds, restarts bool
}

var flipFaults = []flipFault{
	{name: "a failover", round: (*flips).failOver},
	{name: "an outage", blinds: true, round: func(f *flips) { f.outage(func() {}) }},
	{name: "lost connections", blinds: true, round: (*flips).loseConnections},
	{name: "a failover", round: (*flips).failOver},
	{name: "an outage and VACUUM FULL", blinds: true, round: func(f *flips) {
		f.outage(func() {
			f.sql("VACUUM FULL pg_class, pg_policy, pg_auth_members, pg_db_role_setting, pg_proc, pg_constraint, pg_inherits, pg_operator, pg_namespace")
		})
	}},
	{name: "an outage and a crash", blinds: true, restarts: true, round: func(f *flips) {
		f.outage(func() {
			f.db.crash()
			f.db.start()
			f.writer, f.noise = pgtest.Connect(f.t, f.DB).PgConn(), nil
		})
	}},
	{name: "a takeover after all has settled", round: (*flips).takeOverLater},
}

// flips is a cluster with one guard, a writer, and subscribers to the guarded table and another.
type flips struct {
	*rig
	guard         guard
	random        *rand.Rand
	writer, noise *pgconn.PgConn
	// next is the database after the statements that have been made so far.
	next     moment
	timeline timeline
	latest   atomic.Uint64 // the end of the timeline

	managed, lingers bool
	// blind has the spans in which no node watched the roles' attributes, and blindnessUpsets whom else those bear on.
	blind           []checker.Cause
	blindnessUpsets circle

	guarded expectation
	// steady has a witness on each node, and then one who is often away.
	steady    []*witness
	holding   []*testimony
	witnesses []*witness
	stopChurn func()
}

func startFlips(t *testing.T, g guard) *flips {
	f := &flips{guard: g}
	if g.managed || *allManaged {
		f.rig = prepareManaged(t, 3)
	} else {
		f.rig = prepare(t, postgreSQL, 3, nil)
	}
	major := f.major()
	f.lingers = g.lingers || g.revokes && major < 16
	if major < g.since || g.before != 0 && major >= g.before {
		t.Skipf("PostgreSQL %d does not have it", major)
	}
	f.random = rand.New(rand.NewPCG(*mixSeed, uint64(slices.IndexFunc(guards, func(other guard) bool { return other.name == g.name }))))
	f.sql(guardedSchema + g.setup)
	if g.managed || *allManaged {
		f.sql("GRANT staff, other TO " + managedLogin)
		// Before version 16 a member's INHERIT bears on all its queries, and may have been switched during a failover.
		f.managed = true
		if major < 16 && f.sql("SELECT count(*) FROM pg_auth_members WHERE member = 'authenticated'::regrole") != "0" {
			f.blindnessUpsets = sameRole
		}
	}
	f.expect()
	f.writer = pgtest.Connect(t, f.DB).PgConn()
	f.start(f.Nodes...)
	f.timeline = timeline{{by: f.position(), sql: "the setup"}}
	f.latest.Store(uint64(f.timeline[0].by))
	f.gather()
	f.catchUp()
	return f
}

const listPublished = "SELECT array_agg(id ORDER BY id) FROM fanlight.coverage WHERE refusal IS NULL"

// expect has PostgreSQL say what the query gives while it is forbidden.
func (f *flips) expect() {
	f.guarded.sql = f.guard.query
	if f.guarded.sql == "" {
		f.guarded.sql = guardedQuery
	}
	f.sql("ALTER ROLE authenticated LOGIN PASSWORD 'password'")
	f.sql(f.guard.forbid + ";" + writeSecret(0))
	forbidden, published := f.askAsSubscriber(), f.sql(listPublished)
	f.sql(f.guard.restore)
	allowed := f.askAsSubscriber()
	f.guard.recopies = f.guard.recopies || f.sql(listPublished) != published
	f.sql(removeSecret)
	if strings.Contains(forbidden, secretMark) || allowed != "0,"+secretMark+" 0>" {
		f.t.Fatalf("the guard is wrong: PostgreSQL gives %q while it forbids, and %q otherwise", forbidden, allowed)
	}
	f.guarded.causes = f.causesWithin(nobodyElse)
	f.guarded.answer = func(m moment) string {
		if m.forbidden {
			return forbidden
		}
		return strconv.Itoa(m.docs)
	}
}

// askAsSubscriber logs in as the role, so that its own settings apply.
func (f *flips) askAsSubscriber() string {
	login, err := url.Parse(f.DB)
	check(f.t, err)
	login.User = url.UserPassword("authenticated", "password")
	conn, err := pgconn.Connect(bounded(f.t), login.String())
	check(f.t, err)
	defer conn.Close(f.t.Context())
	result := conn.ExecParams(bounded(f.t), f.guarded.sql, nil, nil, nil, nil).Read()
	if refusal, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		return failure(refusal.Code)
	}
	check(f.t, result.Err)
	var rows []client.Row
	for _, row := range result.Rows {
		rows = append(rows, client.Row{client.Text(string(row[0]))})
	}
	return firstCells(rows)
}

func (f *flips) gather() {
	join := func(name, role string, first int) *witness {
		token, err := auth.Sign(f.JWTSecret, map[string]any{"sub": name, "role": role})
		check(f.t, err)
		urls := f.URLs()
		f.witnesses = append(f.witnesses, f.newWitness(name, token, slices.Concat(urls[first:], urls[:first])))
		return f.witnesses[len(f.witnesses)-1]
	}
	bystander := func(within circle) expectation {
		return expectation{sql: bystanderQuery, answer: func(m moment) string { return strconv.Itoa(m.aside) }, causes: f.causesWithin(within)}
	}
	start := f.timeline[0].by
	for i, name := range []string{"the first subscriber", "the second subscriber", "the third subscriber", "the roamer"} {
		w := join(name, "authenticated", i%len(f.Nodes))
		w.follow(bystander(sameRole), start)
		f.steady, f.holding = append(f.steady, w), append(f.holding, w.follow(f.guarded, start))
	}
	join("another role", "anon", 1).follow(bystander(everyone), start)

	// First results race the rounds.
	ctx, cancel := context.WithCancel(f.t.Context())
	newcomer := join("the newcomer", "authenticated", 2)
	var churning sync.WaitGroup
	churning.Go(func() {
		for ctx.Err() == nil {
			t := newcomer.follow(f.guarded, client.Position(f.latest.Load()))
			_, _ = t.subscription.Wait(ctx) // The testimony has the outcome.
			time.Sleep(10 * time.Millisecond)
			newcomer.drop(t)
		}
	})
	f.stopChurn = func() { cancel(); churning.Wait() }
	f.t.Cleanup(f.stopChurn)
}

const removeSecret = "DELETE FROM public.docs WHERE id = 2"

func writeSecret(number int) string {
	return fmt.Sprintf("INSERT INTO public.docs (id, body) VALUES (2, '%s %d>')", secretMark, number)
}

func (f *flips) countDocs() string {
	f.next.docs++
	return fmt.Sprintf("UPDATE public.docs SET body = '%d' WHERE id = 1", f.next.docs)
}

func (f *flips) countAside() string {
	f.next.aside++
	return "UPDATE aside.counter SET n = n + 1"
}

// transaction gives the moment after some statements, to which it adds others at random. The order
// within a transaction changes nothing for those outside it.
func (f *flips) transaction(statements []string, pause func() string) moment {
	for _, count := range []func() string{f.countDocs, f.countAside} {
		if f.random.IntN(2) == 0 {
			statements = slices.Insert(statements, f.random.IntN(len(statements)+1), count())
		}
	}
	if f.random.IntN(4) == 0 {
		statements = slices.Insert(statements, f.random.IntN(len(statements)), "SAVEPOINT s")
	}
	m := f.next
	m.sql = pause() + "BEGIN;" + strings.Join(statements, ";") + ";" + pause() + "COMMIT;"
	return m
}

// round sends its transactions in one message, so that they can be as close as PostgreSQL allows.
func (f *flips) round() {
	longest := []float64{0, 0, 0.001, 0.005, 0.03}[f.random.IntN(5)]
	pause := func() string {
		if longest == 0 || f.random.IntN(2) == 0 {
			return ""
		}
		return fmt.Sprintf("SELECT pg_sleep(%.4f);", longest*f.random.Float64())
	}
	var moments []moment
	var open []string
	for i, sql := range []string{f.guard.forbid, writeSecret(len(f.timeline)), removeSecret, f.guard.restore} {
		// The secret may be written before the guard acts, and removed after, if that is one transaction.
		if i%2 == 1 && len(open) == 1 && f.random.IntN(2) == 0 {
			open = []string{sql, open[0]}
		} else {
			open = append(open, sql)
		}
		f.next.forbidden = i < 3
		if i == 3 || f.random.IntN(3+2*(i%2)) > 0 {
			alters := slices.Contains(open, f.guard.forbid) || slices.Contains(open, f.guard.restore)
			moments, open = append(moments, f.transaction(open, pause)), nil
			moments[len(moments)-1].alters = alters
		}
	}
	f.commit(moments...)
}

func (f *flips) commit(moments ...moment) {
	const askPosition = "BEGIN; SELECT pg_current_wal_lsn(); COMMIT;"
	var script strings.Builder
	for _, m := range moments {
		script.WriteString(m.sql + askPosition)
	}
	results, err := f.writer.Exec(bounded(f.t), script.String()).ReadAll()
	if err != nil {
		f.t.Fatalf("%v, in %s", err, &script)
	}
	for _, result := range results {
		if len(result.FieldDescriptions) == 1 && result.FieldDescriptions[0].Name == "pg_current_wal_lsn" {
			moments[0].by, err = client.ParsePosition(string(result.Rows[0][0]))
			check(f.t, err)
			f.latest.Store(uint64(moments[0].by))
			f.timeline, moments = append(f.timeline, moments[0]), moments[1:]
		}
	}
}

// count commits a change to both tables, and none to the catalog.
func (f *flips) count() {
	sql := "BEGIN;" + f.countDocs() + ";" + f.countAside() + "; COMMIT;"
	m := f.next
	m.sql = sql
	f.commit(m)
}

// catchUp waits until the steady subscribers have a new commit. Those that a round ended subscribe again.
func (f *flips) catchUp() {
	f.count()
	for i, w := range f.steady {
		last := "nothing"
		for deadline := time.Now().Add(patience); ; time.Sleep(time.Millisecond) {
			result := f.holding[i].subscription.Result()
			if firstCells(result.Rows) == strconv.Itoa(f.next.docs) {
				break
			}
			if result.Err != nil {
				last = result.Err.Error()
				w.drop(f.holding[i])
				f.holding[i] = w.follow(f.guarded, client.Position(f.latest.Load()))
			}
			if time.Now().After(deadline) {
				f.t.Fatalf("%s is stuck at %+v, and its last error was %s. The faults so far: %s", w.name, result, last, strings.Join(f.verdict(), "\n"))
			}
		}
	}
}

func (f *flips) ordinaryRound() {
	if *busyWith != "" {
		f.roundBeside(time.Duration(250+f.random.IntN(100))*time.Millisecond, fmt.Sprintf(`FOR i IN 1..3000 LOOP UPDATE aside.noise SET n = n + 1;
			IF i %% 80 = 0 THEN %s; END IF; IF i %% 8 = 0 THEN PERFORM pg_sleep(0.001); END IF; COMMIT; END LOOP`, *busyWith))
		f.catchUp()
		return
	}
	roamer := f.steady[len(f.steady)-1]
	switch f.random.IntN(8) {
	case 0: // It falls between two of the reader's looks at the catalog.
		reader := f.withRole("reader")
		check(f.t, reader.Pause())
		f.round()
		check(f.t, reader.Resume())
	case 1: // It is replayed.
		roamer.Disconnect()
		f.round()
		f.count()
		roamer.Reconnect()
	case 2: // The next one follows before this one has been delivered.
		f.round()
		return
	case 3, 4: // Other commits keep the reader looking.
		f.roundBeside(time.Duration(f.random.IntN(5))*time.Millisecond,
			"FOR i IN 1..20 LOOP UPDATE aside.noise SET n = n + 1; COMMIT; PERFORM pg_sleep(0.001 * (i % 2)); END LOOP")
	default:
		f.round()
	}
	f.catchUp()
}

// roundBeside has a round once a loop of other commits has run for a while.
func (f *flips) roundBeside(lead time.Duration, loop string) {
	if f.noise == nil {
		f.noise = pgtest.Connect(f.t, f.DB).PgConn()
	}
	noise := f.noise.Exec(bounded(f.t), "DO $$ BEGIN "+loop+"; END $$")
	time.Sleep(lead)
	f.round()
	check(f.t, noise.Close())
}

func (f *flips) failOver() {
	f.catchUp()
	f.withRole("standby")
	reader, delay := f.withRole("reader"), time.Duration(f.random.IntN(3))*time.Millisecond
	var killing sync.WaitGroup
	killing.Go(func() { time.Sleep(delay); reader.Kill() })
	time.Sleep(time.Duration(f.random.IntN(3)) * time.Millisecond)
	f.round()
	killing.Wait()
	f.catchUp()
	f.start(reader)
}

// takeOverLater has no change that could explain another reset.
func (f *flips) takeOverLater() {
	f.round()
	f.catchUp()
	f.withRole("standby")
	f.awaitRelease(patience)
	check(f.t, f.past.look(bounded(f.t), f.db.url))
	reader := f.withRole("reader")
	reader.Kill()
	f.catchUp()
	f.start(reader)
}

// outage has a round while all nodes are down, and tries to leave no trace of it.
func (f *flips) outage(afterwards func()) {
	f.catchUp()
	f.eachNode((*local.Node).Kill)
	f.round()
	f.sql("VACUUM")
	afterwards()
	f.count()
	f.start(f.Nodes...)
	f.catchUp()
}

func (f *flips) loseConnections() {
	f.catchUp()
	f.eachNode(func(node *local.Node) { check(f.t, node.Pause()) })
	f.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename LIKE 'fanlight%'")
	f.round()
	f.eachNode(func(node *local.Node) { check(f.t, node.Resume()) })
	f.catchUp()
	check(f.t, f.WaitReady(bounded(f.t)))
}

func (f *flips) eachNode(do func(*local.Node)) {
	for _, node := range f.Nodes {
		do(node)
	}
}

func (f *flips) finish() []string {
	f.catchUp()
	f.stopChurn()
	for _, w := range f.witnesses {
		check(f.t, w.Reach(bounded(f.t), client.Position(f.latest.Load())))
	}
	return f.verdict()
}

func (f *flips) verdict() (faults []string) {
	f.stopChurn()
	counts := map[string]int{}
	for _, w := range f.witnesses {
		w.Close()
		faults = append(faults, w.judge(f.timeline, counts)...)
	}
	f.t.Logf("%d commits gave %v", len(f.timeline), counts)
	return faults
}
