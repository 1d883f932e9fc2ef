package source

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/choice"
	"github.com/fanlight/fanlight/internal/follow/source/connect"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

var refusals = map[string]string{
	"another password": "ALTER ROLE fanlight_postgres PASSWORD 'another'",
	"no login":         "ALTER ROLE fanlight_postgres NOLOGIN",
	"no room":          "ALTER ROLE fanlight_postgres CONNECTION LIMIT 0",
}

// keepASession does what a node's heartbeats do for one.
func (m *mirror) keepASession() {
	go func() {
		for wait.Sleep(m.t.Context(), releasePoll) == nil {
			_, _ = m.source.Control(m.t.Context())
		}
	}()
}

func (m *mirror) wantStreamEnd(want error) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	var err error
	for err == nil {
		_, err = m.stream.Next(ctx)
	}
	if !errors.Is(err, want) {
		m.t.Errorf("the stream ended with %v", err)
	}
}

func TestAReaderNoticesThatItsNameHasMovedToAServerThatRefusesIt(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := prepare(t, server.URL(), notes)
	successor := server.NewStandby(t)
	successor.Promote(t)
	pgtest.Exec(t, successor.URL(), refusals["another password"])
	name, move := movingName(t, hostOf(t, m.engineURL))
	m.followAt(name)
	m.keepASession()
	move(hostOf(t, successor.URL()))
	m.wantStreamEnd(connect.ErrAstray)
}

func TestASessionTellsItsOwnServersRefusalFromAnothers(t *testing.T) {
	p := newStrangers(t)
	name, move := movingName(t, p.host(p.first))
	url := withHosts(t, p.engineURL, name)
	list, conn := open(t, Config{URL: url}).conns.Hosts, pgtest.Connect(t, url)
	session := func(use func(*pgconn.PgConn) error) error { return use(conn.PgConn()) }
	owns := func(server *pgtest.Server) bool {
		move(p.host(server))
		var refusal error
		eventually(t, "a refusal", func() bool {
			var admitted *pgconn.PgConn
			if admitted, refusal = list.LogIn(t.Context(), name); refusal == nil {
				admitted.Close(t.Context())
			}
			return sqlstate.Of(refusal) != ""
		})
		return list.Owns(t.Context(), session, "", refusal)
	}
	try := func(kind string) {
		for _, server := range []*pgtest.Server{p.first, p.second} {
			pgtest.Exec(t, server.URL(), refusals[kind])
			wantEqual(t, "whether the refusal for "+kind+" is the session's server's", owns(server), server == p.first)
			pgtest.Exec(t, server.URL(), "ALTER ROLE fanlight_postgres LOGIN PASSWORD 'same' CONNECTION LIMIT 6")
		}
	}
	for kind := range refusals {
		try(kind)
	}
	for _, server := range []*pgtest.Server{p.first, p.second} { // A server with no process to spare asks for no password either.
		server.WriteFile(t, "data/pg_hba.conf", []byte("host all all all trust\n"))
		server.Restart(t)
	}
	move(p.host(p.first))
	conn = pgtest.Connect(t, url)
	try("no room")
}

func TestAReaderKeepsItsStreamWhileItsOwnServerRefusesLogins(t *testing.T) {
	p := newPair(t)
	p.read(p.follower())
	p.beatAndApply() // The fence's first look has closed the pool's sessions.
	p.keepASession()
	p.awaitWatch()
	p.exec(refusals["another password"])
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second) // Each host is asked again in that time.
	defer cancel()
	for ctx.Err() == nil {
		entries, err := p.stream.Next(ctx)
		if err != nil && ctx.Err() == nil {
			t.Fatal(err)
		}
		must(p.apply(entries))(t)
	}
	p.verify()
}

func (p pair) awaitWatch() {
	standby := pgtest.Connect(p.t, p.second.URL())
	eventually(p.t, "the reader's session at the standby", func() (open bool) {
		const sql = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'fanlight survey' AND query = 'SELECT 1')"
		check(p.t, standby.QueryRow(p.t.Context(), sql).Scan(&open))
		return open
	})
}

// The reader's session stays with the standby that the name led to. No Check runs here but those that the watch asks for.
func TestAListedNameThatMovesToAPromotedServerIsNoticed(t *testing.T) {
	t.Parallel()
	for kind, sql := range map[string]string{"admits": "SELECT", "refuses": refusals["no login"]} {
		t.Run(kind, func(t *testing.T) {
			p := newPair(t)
			promoted := p.first.NewStandby(t)
			promoted.Promote(t)
			pgtest.Exec(t, promoted.URL(), sql)
			name, move := movingName(t, p.host(p.second))
			s := open(t, Config{URL: withHosts(t, p.engineURL, p.host(p.first)+","+name)})
			p.wantAt(s, p.first)
			list, at := s.conns.Hosts, pgtest.Connect(t, p.first.URL()).PgConn().Conn().RemoteAddr()
			streamed, _ := list.Chosen()
			limited, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			ctx, stop := context.WithCancelCause(limited)
			defer stop(nil)
			go list.Watch(ctx, streamed, at, func() {
				if _, err := list.Check(ctx, streamed, at); err != nil {
					stop(err)
				}
			})
			p.awaitWatch()
			move(p.host(promoted))
			if <-ctx.Done(); !errors.Is(context.Cause(ctx), choice.ErrUndecided) {
				t.Errorf("the watch ended with %v", context.Cause(ctx))
			}
		})
	}
}

// distant answers so late that a login there takes longer than a survey.
type distant struct {
	net.Conn
	far *atomic.Bool
}

func (c distant) Write(p []byte) (int, error) {
	if c.far.Load() {
		time.Sleep(700 * time.Millisecond)
	}
	return c.Conn.Write(p)
}

func TestThePromotionOfADistantStandbyIsNoticed(t *testing.T) {
	t.Parallel()
	for name, watchedFirst := range map[string]bool{"on an open session": true, "by a slow login": false} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			var far atomic.Bool
			link := linkThrough(t, p.host(p.second), func(server net.Conn) net.Conn { return distant{server, &far} })
			s := open(t, Config{URL: withHosts(t, p.engineURL, p.host(p.first)+","+link), Roles: []string{"postgres"}})
			p.wantAt(s, p.first)
			p.read(s)
			if p.awaitWatch(); !watchedFirst {
				p.stream.Close()
			}
			far.Store(true)
			if p.second.Promote(t); !watchedFirst {
				check(t, p.connect())
			}
			p.keepASession()
			p.wantStreamEnd(choice.ErrUndecided)
		})
	}
}

func TestAFormerPrimaryProvesNothingBesideAnUnlistedSuccessor(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	m := follow(t, server.URL(), notes)
	successor := server.NewStandby(t)
	successor.Promote(t)
	pgtest.Exec(t, successor.URL(), "DELETE FROM notes")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var wrong error
	if _, err := m.tryBeat(ctx); err == nil && len(m.storedRows(m.table("notes"))) > 0 {
		wrong = errors.New("a heartbeat proves rows that the successor has deleted")
	}
	testkit.KnownBug(t, "known-former-primary-live", wrong)
}
