package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// recording is some of a real server's log.
type recording struct {
	server Server
	start  lsn.Position
	log    []byte
	// roles are the OIDs of the first superuser, staff and clerk.
	roles []uint32
}

func record(t testing.TB, statements ...string) (r recording) {
	url := pgtest.Start(t, "wal_keep_size=100MB").URL()
	conn, ctx := pgtest.Connect(t, url), t.Context()
	pgtest.Exec(t, url, "CREATE ROLE staff; CREATE ROLE clerk; CREATE TABLE filler (t text)")
	var start string
	testkit.Check(t, conn.QueryRow(ctx, `SELECT pg_current_wal_flush_lsn()::text, current_setting('server_version_num')::int / 10000, oid,
		ARRAY[10, 'staff'::regrole, 'clerk'::regrole]::oid[] FROM pg_database WHERE datname = current_database()`).
		Scan(&start, &r.server.Version, &r.server.Database, &r.roles))
	for _, sql := range statements {
		pgtest.Exec(t, url, sql)
	}
	var err error
	r.start, err = lsn.Parse(start)
	testkit.Check(t, err)
	r.server.PageBytes, r.server.SegmentBytes = 8<<10, 16<<20
	testkit.Check(t, conn.QueryRow(ctx, `SELECT substr(string_agg(pg_read_binary_file('pg_wal/' || name), '' ORDER BY name),
		(pg_walfile_name_offset($1)).file_offset + 1, (pg_current_wal_flush_lsn() - $1)::int)
		FROM pg_ls_waldir() WHERE name BETWEEN pg_walfile_name($1) AND pg_walfile_name(pg_current_wal_flush_lsn())`, start).Scan(&r.log))
	return r
}

func (r *recording) scan(pieceBytes func() int) (commits []Commit, err error) {
	for s := NewScanner(r.server, r.start); err == nil && int(s.Position()-r.start) < len(r.log); {
		rest := r.log[s.Position()-r.start:]
		commits, err = s.Scan(commits, rest[:min(len(rest), pieceBytes())])
	}
	return commits, err
}

func (r *recording) scanWhole() ([]Commit, error) { return r.scan(func() int { return len(r.log) }) }

func TestCommitsAreFoundInPiecesOfAnySize(t *testing.T) {
	r := record(t,
		"GRANT staff TO clerk",
		"INSERT INTO filler SELECT md5(i::text) FROM generate_series(1, 200000) i", // It fills a segment.
		"SELECT pg_switch_wal()",
		"DO $$ BEGIN FOR i IN 1..300 LOOP EXECUTE 'CREATE ROLE r' || i; END LOOP; END $$", // Its commit has several pages.
		"DROP TABLE filler; ALTER DATABASE postgres SET work_mem = 100",
	)
	whole, err := r.scanWhole()
	testkit.Check(t, err)
	global := slices.DeleteFunc(slices.Clone(whole), func(c Commit) bool { return !c.Global() })
	if len(global) != 3 || len(global[1].Roles) != 300 || global[1].Settings || !global[2].Settings {
		t.Fatalf("found %+v", global)
	}
	keys := []Key{KeyOf(r.roles[0]), KeyOf(r.roles[1]), KeyOf(r.roles[2])}
	if got, complete := global[0].Memberships(keys); !complete || !slices.Equal(got, []Membership{{Member: keys[2], Role: keys[1]}}) {
		t.Errorf("the memberships are %v, of the roles %v", got, keys)
	}
	if _, complete := global[0].Memberships(keys[:2]); complete {
		t.Error("a membership of an unknown role was named")
	}
	for _, most := range []int{7, 100, 20_000} {
		random := rand.New(rand.NewPCG(1, uint64(most)))
		pieces, err := r.scan(func() int { return 1 + random.IntN(most) })
		if diff := cmp.Diff(whole, pieces, cmp.AllowUnexported(Commit{})); err != nil || diff != "" {
			t.Errorf("in pieces of up to %d bytes: %v\n%s", most, err, diff)
		}
	}

	r.log[global[0].Position-r.start-alignment-1]++
	if _, err := r.scanWhole(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a damaged commit gave %v", err)
	}
}

// After a checkpoint, the record has an image of the page in place of the row.
func TestOnlySettingsForEveryRoleHereAreNew(t *testing.T) {
	var statements []string
	var want []bool
	for _, before := range []string{"", "CHECKPOINT"} {
		for target, counts := range map[string]bool{
			"DATABASE postgres": true, "ROLE ALL": true, "DATABASE template1": false, "ROLE clerk": false, "ROLE clerk IN DATABASE postgres": false,
		} {
			statements = append(statements, before, "BEGIN; SAVEPOINT s; ALTER ROLE staff SET work_mem = 99; RELEASE s; COMMIT", before,
				"BEGIN; SAVEPOINT s; ALTER "+target+" SET work_mem = 100; COMMIT", "ALTER "+target+" RESET ALL")
			want = append(want, false, counts, false)
		}
	}
	r := record(t, statements...)
	commits, err := r.scanWhole()
	testkit.Check(t, err)
	var got []bool
	for _, c := range commits {
		if c.Settings {
			got = append(got, c.NewSettings)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v, for %q", got, want, statements)
	}
}

func FuzzScanner(f *testing.F) {
	f.Add([]byte("\x22\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x80\x01\x00\x00\x00\x00\x00\x00\xff\x08commitme"))
	f.Fuzz(func(t *testing.T, log []byte) {
		r := recording{server: Server{PageBytes: 128, SegmentBytes: 512, Version: 18}, start: 512 + segmentHeaderBytes, log: log}
		whole, err := r.scanWhole()
		bytes, byteErr := r.scan(func() int { return 1 })
		if len(whole) != len(bytes) || (err == nil) != (byteErr == nil) {
			t.Errorf("it gives %v, %v whole, and %v, %v byte by byte", whole, err, bytes, byteErr)
		}
		_, _ = NewScanner(r.server, 0).parseBody(Commit{}, commitHasFlags, log) // A checksum would keep the fuzzer from here.
	})
}
