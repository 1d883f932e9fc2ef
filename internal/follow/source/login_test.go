package source

import (
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAStrangerWithANodesNameStopsNoTakeover(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	stranger := pgtest.Connect(t, m.ownerURL)
	must(stranger.Exec(t.Context(), "SET application_name = '"+NodePrefix+"x'"))(t)
	m.stream.Close()
	check(t, m.source.Evict(t.Context()))
	check(t, stranger.Ping(t.Context()))
	check(t, m.connect())
	m.verify()
}

func TestALoginThatSetsItsRoleEvictsAndDropsSlots(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	pgtest.Exec(t, db, `CREATE ROLE shop_owner; CREATE ROLE shop LOGIN PASSWORD 'shop' NOINHERIT REPLICATION IN ROLE shop_owner;
		ALTER ROLE shop SET role = shop_owner; ALTER DATABASE postgres OWNER TO shop_owner`)
	_, server, _ := strings.Cut(db, "@")
	login := "postgres://shop:shop@" + server
	pgtest.Exec(t, login, notes)
	m := &mirror{t: t, ownerURL: login, engineURL: must(setup.Install(t.Context(), login, setup.Options{}))(t)}
	for range 2 {
		m.source = open(t, Config{URL: login, Roles: []string{"shop_owner"}})
		m.beat = must(m.source.Seize(t.Context(), must(m.source.Control(t.Context()))(t), m.beat.Term+1, ""))(t).Beat
		if m.stream != nil {
			check(t, m.source.Evict(t.Context()))
			m.stream.Close()
		}
		m.copy()
		check(t, m.connect())
		m.verify()
	}
	m.stream.Close()
	check(t, setup.Undo(t.Context(), login))
	wantEqual(t, "slots", m.ask("SELECT count(*) FROM pg_replication_slots"), "0")
}
