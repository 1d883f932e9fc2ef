package source

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/transcript"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

var transcriptSeeds = flag.Int("transcript-seeds", 2, "how many random histories to compare between the two logs")

func (m *mirror) transcribed() int { return int(testutil.ToFloat64(m.source.transcription.commits)) }

// holdSender keeps the stream from reading what the logical sender sends, until resumeSender.
func (m *mirror) holdSender() {
	st, released := m.stream, make(chan struct{})
	var holding atomic.Bool
	before := st.socket.UsedUp.Swap(new(func() { st.announce(); holding.Store(true); <-released }))
	m.senderHeld = true
	m.resumeSender = sync.OnceFunc(func() { st.socket.UsedUp.Store(before); close(released); m.senderHeld = false })
	m.t.Cleanup(m.resumeSender)
	eventually(m.t, "the stream to be held", func() bool {
		m.beat.Number++
		must(m.source.Heartbeat(m.t.Context(), m.beat))(m.t)
		return holding.Load()
	})
}

// lead holds the sender once commits come without it.
func (m *mirror) lead() {
	m.t.Helper()
	eventually(m.t, "commits to come from the physical log", func() bool {
		m.catchUp()
		if m.holdSender(); m.beatsWithin(200 * time.Millisecond) {
			return true
		}
		m.resumeSender()
		return false
	})
}

// beatsWithin applies what comes up to a heartbeat.
func (m *mirror) beatsWithin(limit time.Duration) bool {
	m.t.Helper()
	m.beat.Number++
	must(m.source.Heartbeat(m.t.Context(), m.beat))(m.t)
	ctx, cancel := context.WithTimeout(m.t.Context(), limit)
	defer cancel()
	for {
		entries, err := m.stream.Next(ctx)
		if ctx.Err() != nil && len(entries) == 0 {
			return false
		}
		check(m.t, err)
		must(m.apply(entries))(m.t)
		if slices.ContainsFunc(entries, func(e *entry.Entry) bool { return e.Beat == m.beat }) {
			return true
		}
	}
}

// awaitSender resumes it, and waits for a commit that only it can bring. All before that have then been compared.
func (m *mirror) awaitSender() {
	m.t.Helper()
	m.resumeSender()
	m.exec("SELECT pg_logical_emit_message(true, '" + receipt.Prefix + "', '" + strings.Repeat("ab", 16) + "')")
	m.catchUp()
}

// samples has, for each type, an expression of a number i and of r, a random one. Then come values at its edges.
var samples = [][]string{
	{"bool", "i % 2 = 0"},
	{"int2", "r * 65535 - 32768", "-32768", "32767"},
	{"int4", "(r - .5) * 4e9", "-2147483648"},
	{"int8", "(r - .5) * 1.8e19", "-9223372036854775808", "9223372036854775807"},
	{"oid", "(r * 4e9)::int8", "4294967295"},
	{"float4", "(r - .5) * 10 ^ (i % 60 - 30)", "NaN", "-Infinity", "-0", "1e-45", "3.4028235e38", "1e6", "100000"},
	{"float8", "(r - .5) * 10 ^ (i * 3 % 600 - 300)", "NaN", "Infinity", "-0", "5e-324", "1e23", "1e15", "1e-4", "1e-5"},
	{"numeric", "round((r - .5)::numeric * 10::numeric ^ (i % 40 - 12), i % 23)", "NaN", "Infinity", "-Infinity", "0.000", "1e300", "-1e-300", "10000", "0.0001", "1e-64"},
	{"numeric(10,2)", "r * 1e6", "0"},
	{"text", "repeat(md5(r::text) || 'é\"\\ ', i % 9)", "", "NULL"},
	{"text", "CASE i % 4 WHEN 0 THEN repeat(md5(r::text), 10 * i) WHEN 1 THEN (SELECT string_agg(repeat(md5(concat(r, n)), 1 + i % 3), '') FROM generate_series(1, 3 * i) n) END"},
	{"varchar(40)", "left(md5(r::text), i % 33)"},
	{"char(7)", "left(md5(r::text), i % 8)"},
	{"name", "md5(r::text)", ""},
	{"bytea", "decode(repeat(md5(r::text), i), 'hex')", `\x`, `\x00`},
	{"uuid", "md5(r::text)"},
	{"date", "date '2000-01-01' + ((r - .5) * 4e6)::int", "infinity", "-infinity", "5874897-12-31", "0001-12-31 BC"},
	{"time", "time '00:00' + r * interval '1 day'", "24:00", "00:00:00.1"},
	{"timestamp", "timestamp '2000-01-01' + (r - .5) * interval '9000 years'", "infinity", "294276-12-31 23:59:59.999999"},
	{"timestamptz", "now() + (r - .5) * interval '9000 years'", "-infinity", "1999-12-31 23:59:59.5+00"},
	{"interval", "make_interval(months => i % 30 - 15, days => i % 7 - 3, secs => (r - .5) * 1e6)", "0", "-1 year +1 day", "178000000 years"},
	{"json", "json_build_object('a', r, 'b', ARRAY[i])", `{"a" :1, "a":2}`},
	{"jsonb", `(SELECT jsonb_object_agg(left(md5(concat(r, n)), n), jsonb_build_array(n * r, left('a"é', n % 4), n % 2 = 0, NULL, jsonb_build_object('k', n))) FROM generate_series(1, i % 50) n)`,
		"{}", "[]", "null", "1.50", `"\u0001\n\\\u007f"`, `[[], [{}], [[1e40]]]`},
	{"mood", "(enum_range(NULL::mood))[1 + i % 3]"},
	{"amount", "round(r::numeric, 3)"},
	{"int2[]", "ARRAY[i, NULL, 3]", "{}", "[0:1][-1:0]={{1,2},{NULL,4}}"},
	{"float8[]", "ARRAY(SELECT nullif(n, 9) * r FROM generate_series(1, i) n)"},
	{"text[]", "ARRAY[left(md5(r::text), i % 5), 'a b', NULL, 'null', '{\"\\', ',']", `{""}`},
	{"mood[]", "enum_range(NULL::mood)"},
	{"amounts", "ARRAY[r, i]"},
	{"jsonb[]", "ARRAY[jsonb_build_object('a', r), '1']"},
	{"timestamptz[]", "ARRAY[now(), 'infinity']"},
	{"float4[]", "ARRAY(SELECT 2::float8 ^ (i + p) * (1 + n * 2::float8 ^ -24) FROM unnest('{-1,0,2}'::int[]) n, unnest('{-150,-73}'::int[]) p)"},
	{"float8[]", "ARRAY(SELECT 2::float8 ^ p * (1 + n * 2::float8 ^ -53) FROM unnest('{-1,0,2}'::int[]) n, generate_series(11 * i - 1085, least(11 * i - 1075, 1023)) p)"},
}

func TestEverydayValuesAreTranscribedAsTheyAreSent(t *testing.T) {
	t.Parallel()
	var columns, values, edges []string
	for i, s := range samples {
		columns, values = append(columns, fmt.Sprintf("c%d %s", i, s[0])), append(values, fmt.Sprintf("CASE WHEN random() < .9 THEN (%s)::%s END", s[1], s[0]))
		for j, edge := range s[2:] {
			edges = append(edges, fmt.Sprintf("INSERT INTO every (id, c%d) VALUES (%d, '%s');", i, -100*i-j, edge))
		}
	}
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), `CREATE TYPE mood AS ENUM ('sad', 'so so', 'NULL'); CREATE DOMAIN amount AS numeric; CREATE DOMAIN amounts AS amount[];
		CREATE TABLE every (id int PRIMARY KEY, gone int8, twice int GENERATED ALWAYS AS (2 * id) STORED, `+strings.Join(columns, ", ")+`); ALTER TABLE every DROP gone;
		CREATE TABLE whole (LIKE every); ALTER TABLE whole DROP twice, REPLICA IDENTITY FULL;
		DO $$ BEGIN ALTER TABLE whole ALTER c10 SET COMPRESSION lz4; EXCEPTION WHEN feature_not_supported THEN END $$`)
	list := "0 + i, " + strings.Join(values, ", ") + " FROM (SELECT i, random() r FROM generate_series(1, 200) i) s;"
	m.lead()
	for _, sql := range []string{
		strings.Join(edges, ""),
		"SELECT setseed(.5); INSERT INTO whole SELECT " + list,
		"INSERT INTO every (id, " + strings.Join(columnNames(len(samples)), ", ") + ") SELECT " + list,
		"UPDATE every SET c0 = NOT c0; UPDATE every SET id = id + 1000, c10 = c10 || 'x' WHERE id % 3 = 1; UPDATE whole SET c1 = 1",
		"DELETE FROM every WHERE id % 2 = 0; DELETE FROM whole WHERE id % 2 = 0",
	} {
		if m.exec(sql); !m.beatsWithin(5 * time.Second) {
			t.Fatalf("it was left to the logical stream: %.100s", sql)
		}
	}
	m.awaitSender()
}

func columnNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("c", i))
	}
	return names
}

func TestEverydayStatementsNeedNoLogicalStream(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off", "max_prepared_transactions=1", "wal_compression=pglz")
	other := server.NewDatabase(t)
	m := follow(t, server.URL(), notes+`; CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (9); CREATE TABLE high PARTITION OF parts DEFAULT;
		CREATE TABLE indexed (a int, b int NOT NULL, c int); CREATE UNIQUE INDEX key ON indexed (b) INCLUDE (a); ALTER TABLE indexed REPLICA IDENTITY USING INDEX key`)
	conn := pgtest.Connect(t, m.ownerURL)
	m.lead()
	for _, step := range []string{
		fill("notes", 100, 20_000),
		"CHECKPOINT; UPDATE notes SET body = 'x' WHERE id % 100 = 0",
		"INSERT INTO notes VALUES (1, 'again'), (2, 'new') ON CONFLICT (id) DO UPDATE SET body = excluded.body",
		"BEGIN; INSERT INTO notes VALUES (3); SAVEPOINT s; DELETE FROM notes; ROLLBACK TO s; UPDATE notes SET id = 4 WHERE id = 3; RELEASE s; DELETE FROM notes WHERE id = 4; COMMIT",
		"BEGIN; SELECT FROM notes FOR UPDATE; DELETE FROM notes; ROLLBACK",
		"INSERT INTO parts VALUES (1); UPDATE parts SET id = 10",
		"INSERT INTO indexed VALUES (1, 2, 3); UPDATE indexed SET b = 5; DELETE FROM indexed",
		"CREATE TEMP TABLE scratch AS TABLE notes; INSERT INTO notes VALUES (5); DROP TABLE scratch",
		"ANALYZE notes",
		"BEGIN; INSERT INTO notes VALUES (6); PREPARE TRANSACTION 'p'",
		"COMMIT PREPARED 'p'",
		"SELECT pg_logical_emit_message(true, 'other', 'x'), pg_logical_emit_message(false, 'other', 'y')",
		"elsewhere", "copy",
	} {
		switch step {
		case "elsewhere":
			pgtest.Exec(t, other, notes+"; TRUNCATE notes")
		case "copy":
			must(conn.PgConn().CopyFrom(t.Context(), strings.NewReader("7\todd\n8\t"+strings.Repeat("long", 100_000)+"\n9\t\\N\n"), "COPY notes FROM STDIN"))(t)
		default:
			must(conn.Exec(t.Context(), step))(t)
		}
		if !m.beatsWithin(5 * time.Second) {
			t.Fatalf("it was left to the logical stream: %.100s", step)
		}
	}
	m.awaitSender()
	m.verify()
}

func TestWhatIsLeftToTheLogicalStreamComesInItsTurn(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), notes+`; ALTER TABLE notes ADD later int DEFAULT 7, ADD span int4range, ADD boxes box[], REPLICA IDENTITY FULL;
		SELECT pg_replication_origin_create('elsewhere')`)
	for i, sql := range []string{
		"UPDATE notes SET body = 'its old row is from before a column' WHERE id = 1",
		"UPDATE notes SET span = '[1,2)' WHERE id = 1",
		"INSERT INTO notes (id, boxes) VALUES (3, '{NULL;NULL}')",
		"SELECT pg_replication_origin_session_setup('elsewhere'); INSERT INTO notes VALUES (2)",
		"INSERT INTO notes SELECT i, repeat('x', 1 << 20) FROM generate_series(100, 120) i",
		"TRUNCATE notes",
	} {
		m.lead()
		before := m.transcribed()
		m.exec(sql)
		m.exec(fmt.Sprintf("INSERT INTO notes VALUES (%d)", 10+i))
		if m.beatsWithin(50*time.Millisecond) || m.transcribed() > before {
			t.Errorf("a commit came without the logical stream, after %s", sql)
		}
		m.awaitSender()
		m.verify()
	}
}

// Only the TOAST table gets a new file, and is named as stale.
func TestLargeValuesAreTranscribedAfterARewriteOfTheirOwnTable(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), notes+"; ALTER TABLE notes ALTER body SET STORAGE EXTERNAL")
	m.lead()
	m.exec("VACUUM FULL " + m.ask("SELECT reltoastrelid::regclass::text FROM pg_class WHERE relname = 'notes'"))
	m.awaitSender()
	m.lead()
	m.exec("UPDATE notes SET body = repeat('long', 5000)")
	wantEqual(t, "whether it came", m.beatsWithin(5*time.Second), true)
	m.awaitSender()
	m.verify()
}

// Two sessions that try the same key at once make one of them withdraw its row.
func TestRacingUpsertsAreTranscribed(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), `CREATE TABLE notes (id int PRIMARY KEY, body text, n int);
		CREATE FUNCTION slow(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(.002); RETURN n; END';
		CREATE INDEX ON notes (slow(id)); ALTER TABLE notes DROP CONSTRAINT notes_pkey, ADD PRIMARY KEY (id)`)
	m.lead()
	var racing sync.WaitGroup
	for range 3 {
		conn := pgtest.Connect(t, m.ownerURL)
		racing.Go(func() {
			for id := range 20 {
				if _, err := conn.Exec(t.Context(), "INSERT INTO notes VALUES ($1, random(), 1) ON CONFLICT (id) DO UPDATE SET n = notes.n + 1", id); err != nil {
					t.Error(err)
				}
			}
		})
	}
	racing.Wait()
	wantEqual(t, "whether they came", m.beatsWithin(5*time.Second), true)
	m.awaitSender()
	m.verify()
}

// A sender with other settings than a node's stands in for a scribe's mistake.
func TestAMistakenTranscriptHasTheTablesCopiedAgain(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t, "autovacuum=off").URL(), notes+"; ALTER TABLE notes ADD data bytea")
	m.stream.Close()
	connect.AfterLogin(m.source.conns.Replication, "SET bytea_output = escape;", "")
	check(t, m.connect())
	m.lead()
	m.exec("INSERT INTO notes VALUES (2, 'second', 'abc')")
	wantEqual(t, "whether it came", m.beatsWithin(5*time.Second), true)
	m.resumeSender()
	_, err := m.stream.Next(t.Context())
	wantError(t, err, ErrHistory)
	wantError(t, err, transcript.ErrMistaken)
	wantEqual(t, "whether transcripts are off", m.source.transcription.off.Load(), true)
}

func TestNothingIsTranscribedAheadOfAwaitedStandbys(t *testing.T) {
	t.Parallel()
	pgtest.NeedRelease(t, 17)
	m := follow(t, pgtest.Start(t, "synchronized_standby_slots=away").URL(), notes)
	m.awaitWitness()
	m.holdSender()
	for range 5 {
		m.beatsWithin(100 * time.Millisecond)
	}
	m.awaitSender()
	m.verify()
	wantEqual(t, "transcribed commits", m.transcribed(), 0)
}

// historyMigrations are run between a history's statements. Each takes a table and a number.
var historyMigrations = []string{
	"ALTER TABLE %s ADD m%d int8 DEFAULT 7", "ALTER TABLE %s ADD m%d text", "ALTER TABLE %s ADD m%d point DEFAULT '1,2'",
	"ALTER TABLE %s ALTER n TYPE numeric /* %d */", "ALTER TABLE %s DROP n, ADD n int2 DEFAULT %d", "VACUUM FULL %s /* %d */", "TRUNCATE %s /* %d */",
	"ALTER TABLE %s REPLICA IDENTITY FULL /* %d */", "ALTER TABLE %s REPLICA IDENTITY DEFAULT /* %d */", "ANALYZE %s /* %d */",
	"DO $$ BEGIN /* %s */ EXECUTE format('ALTER TYPE mood RENAME VALUE %%L TO ''v%d''', enum_first(NULL::mood)); END $$",
	"CREATE TEMP TABLE %s_%d (n int)",
}

// The logical stream is held for a few steps at a time, so the scribe is first wherever it dares. The merge compares each such commit
// with the stream's, and the tables are compared with the database's at the end.
func TestRandomHistoriesAreTranscribedAsTheyAreSent(t *testing.T) {
	t.Parallel()
	for seed := range *transcriptSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			transcribeHistory(t, rand.New(rand.NewPCG(uint64(seed), 1)))
		})
	}
}

func transcribeHistory(t *testing.T, random *rand.Rand) {
	m := follow(t, pgtest.Start(t).URL(), notes+`; CREATE TYPE mood AS ENUM ('first'); ALTER TABLE notes ADD n int DEFAULT 1, ADD mood mood DEFAULT 'first';
		CREATE TABLE second (LIKE notes INCLUDING ALL); CREATE TABLE third (LIKE notes INCLUDING ALL);
		CREATE TABLE unpublished (n int); ALTER EXTENSION plpgsql ADD TABLE unpublished`)
	var writers []*writer
	for _, table := range []string{"notes", "second", "third"} {
		writers = append(writers, &writer{conn: pgtest.Connect(t, m.ownerURL), table: table})
	}
	run := func(conn *pgx.Conn, sql string) { must(conn.Exec(t.Context(), sql))(t) }
	early := 0
	for step := 1; step < 200; {
		m.lead()
		before := m.transcribed()
		for end := step + 25; step < end; step++ {
			switch w := writers[random.IntN(len(writers))]; {
			case w.open && random.IntN(4) == 0:
				run(w.conn, "COMMIT")
				w.open = false
			case w.open || random.IntN(2) == 0:
				run(w.conn, w.next(random, step, false))
			case end-step < 12 && random.IntN(2) == 0:
				run(w.conn, fmt.Sprintf(historyMigrations[random.IntN(len(historyMigrations))], w.table, step))
				fallthrough
			default:
				run(w.conn, fmt.Sprintf("INSERT INTO %s (id) VALUES (%d); UPDATE %[1]s SET n = 2 WHERE id %% 500 = 0", w.table, 5_000_000+step))
			}
		}
		m.beatsWithin(100 * time.Millisecond)
		for _, w := range writers { // A new witness, and a copy, would wait for them.
			run(w.conn, "COMMIT")
			w.open = false
		}
		m.awaitSender()
		early += m.transcribed() - before
	}
	m.verify()
	t.Logf("%d commits were transcribed", early)
	if early < 15 {
		t.Errorf("only %d commits were transcribed", early)
	}
}

func TestWhatAStreamHadNotComparedIsComparedByTheNext(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "autovacuum=off")
	for name, misread := range map[string]uint64{"as sent": 0, "misread": 1} {
		t.Run(name, func(t *testing.T) {
			m := follow(t, server.NewDatabase(t), notes)
			var end entry.Uncompared
			m.observe = func(e *entry.Entry) {
				end.After = cmp.Or(e.Claim.ComparedTo, e.Position)
				end.Commits = slices.DeleteFunc(append(end.Commits, entry.Claimed{Position: e.Position, CommitMicros: e.CommitMicros, Digest: e.Claim.Digest}),
					func(c entry.Claimed) bool { return c.Position <= end.After })
			}
			m.lead()
			m.exec("INSERT INTO notes VALUES (2, 'small')")
			m.exec(fill("notes", 100, 10_000))
			m.beatAndApply()
			head := m.tables.Head()
			m.stream.Confirm(head)
			wantEqual(t, "how far the slot may go", lsn.Position(m.stream.confirmable()), end.After)
			m.stream.stop(errClosed)
			m.stream.socket.Close() // The sender's commits are never read.
			m.resumeSender()
			m.stream.Close()

			end.Commits[len(end.Commits)-3].Digest += misread
			from := Start{Generation: m.generation, Head: head, Catalog: m.catalog(), Skip: end.Commits[len(end.Commits)-2].Position, Uncompared: end}
			eventually(t, "the next stream", func() bool {
				stream, err := m.source.Lead(t.Context(), from)
				m.stream = stream
				return err == nil
			})
			defer m.stream.Close()
			if _, err := m.tryCatchUp(); errors.Is(err, ErrHistory) != (misread != 0) || misread == 0 && err != nil {
				t.Errorf("it gave %v", err)
			}
		})
	}
}
