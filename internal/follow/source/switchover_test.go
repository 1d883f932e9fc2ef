package source

import (
	"context"
	"errors"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestASlotIsNotLeftOnAFormerPrimary(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	engine := must(url.Parse(m.engineURL))(t)
	password, _ := engine.User.Password()
	former, unrelated := pgtest.Start(t), pgtest.Start(t)
	all := *engine
	for _, server := range []*pgtest.Server{former, unrelated} {
		pgtest.Exec(t, server.URL(), "CREATE ROLE "+engine.User.Username()+" LOGIN REPLICATION PASSWORD '"+password+"'")
		pgtest.Exec(t, server.URL(), "SELECT pg_create_logical_replication_slot(unnest('{fanlight_postgres_1,fanlight_postgres_2,warehouse_1}'::name[]), 'pgoutput')")
		all.Host += "," + must(url.Parse(server.URL()))(t).Host
	}
	former.WriteFile(t, "data/standby.signal", nil)
	former.Restart(t)
	slots := func(server *pgtest.Server) (names string) {
		conn := pgtest.Connect(t, server.URL())
		defer conn.Close(t.Context())
		check(t, conn.QueryRow(t.Context(), "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots").Scan(&names))
		return names
	}

	const kept = "fanlight_postgres_2 warehouse_1" // The first is the stream's own.
	m.generation = 1
	m.copy()
	check(t, m.connect())
	check(t, m.stream.tendOtherServers(t.Context(), 0))
	var unlisted error
	if slots(former) != kept {
		unlisted = errors.New("a server at an address that no node knows keeps its slot")
	}
	testkit.KnownBug(t, "slot-on-former-primary", unlisted)

	m.stream.Close()
	m.source.Close()
	m.source = open(t, Config{URL: all.String()})
	must(m.source.Follow(t.Context(), engine.Host))(t)
	m.beat = must(m.source.Seize(t.Context(), must(m.source.Control(t.Context()))(t), 8, "second"))(t).Beat
	check(t, m.source.widen(t.Context()))
	check(t, m.connect())
	eventually(t, "the standby to lose Fanlight's slot", func() bool { return slots(former) == kept })
	check(t, m.stream.tendOtherServers(t.Context(), 0))
	wantEqual(t, "the slots of a server that is no standby", slots(unrelated), "fanlight_postgres_1 "+kept)
	m.verify()
}

// bringBackAsStandby starts the first server, with its slots, as the second's.
func (p pair) bringBackAsStandby() {
	p.first.WriteFile(p.t, "data/standby.signal", nil)
	p.first.WriteFile(p.t, "data/postgresql.auto.conf", []byte("primary_conninfo = '"+p.second.URL()+"'\n"))
	p.first.Restart(p.t)
	p.first.AwaitStream(p.t, p.second)
}

func TestAFormerPrimarysSlotIsToldFromACopyByItsPosition(t *testing.T) {
	p, s := readUntilShutdown(t)
	p.second.Promote(t)
	p.wantAt(s, p.second)
	p.bringBackAsStandby()
	p.ownerURL, p.generation = p.second.URL(), 0 // The new slot has the same name, as after a failover that kept it.
	p.read(s)
	p.ownerURL = p.first.URL()
	eventually(t, "the former primary to lose its slot", func() bool { return p.ask("SELECT count(*) FROM pg_replication_slots") == "0" })
}

func TestASlotIsNotLeftOnAPrimaryThatItsNameHasLeft(t *testing.T) {
	p := newPair(t)
	var address atomic.Value
	address.Store(p.host(p.first))
	s := open(t, Config{URL: withHosts(t, p.engineURL, "primary.invalid:5432"), Roles: []string{"postgres"},
		lookup: func(context.Context, string) ([]string, error) { return []string{address.Load().(string)}, nil }})
	p.read(s)
	p.stream.Close()
	s.StandDown()
	p.first.Stop(t)
	p.second.Promote(t)
	address.Store(p.host(p.second))
	p.first.WriteFile(t, "data/pg_hba.conf", []byte("host all all all password\n"))
	p.bringBackAsStandby()
	p.ownerURL = p.second.URL()
	p.read(s)
	p.ownerURL = p.first.URL()
	slots := func() string {
		check(t, p.stream.tendFormerPrimaries(t.Context(), p.generation))
		return p.ask("SELECT count(*) FROM pg_replication_slots")
	}
	wantEqual(t, "the slots of a server that wants the password in the clear", slots(), "1")
	p.first.WriteFile(t, "data/pg_hba.conf", []byte("host all all all scram-sha-256\n"))
	p.first.Restart(t)
	eventually(t, "the former primary to lose its slot", func() bool { return slots() == "0" })
}

func TestTheReaderLetsAListedStandbyShutDown(t *testing.T) {
	p := newPair(t)
	p.read(p.follower())
	p.second.Run(t, "pg_ctl", "stop", "--pgdata=data", "--mode=smart", "--timeout=50")
}
