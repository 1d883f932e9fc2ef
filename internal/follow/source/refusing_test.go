package source

import (
	"errors"
	"net/url"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestALoginPassesOverAHostThatRefusesIt(t *testing.T) {
	t.Parallel()
	reinstalled, primary := pgtest.Start(t), pgtest.Start(t)
	m := prepare(t, primary.NewDatabase(t), notes)
	m.source.Close()
	address := must(url.Parse(m.engineURL))(t)
	role, database := address.User.Username(), address.Path[1:]
	password, _ := address.User.Password()
	config := Config{URL: withHosts(t, m.engineURL, hostOf(t, reinstalled.URL())+","+address.Host), Roles: []string{"postgres"}}

	// For all that a new node knows, the first is the primary and the second a former one.
	if _, err := open(t, config).Visit(t.Context()); !errors.Is(err, ErrUnprepared) {
		t.Errorf("a node that has followed neither got %v", err)
	}
	reinstalled.Stop(t)
	m.source = open(t, config)
	want := visit(t, m.source)
	config.Timeline = m.source.Timeline()
	reinstalled.Restart(t)
	m.copy()
	check(t, m.connect())
	m.exec("INSERT INTO notes VALUES (2, 'two')")
	m.verify()
	t.Run("at a new node, while others use the primary", func(t *testing.T) {
		_, err := open(t, Config{URL: config.URL}).Visit(t.Context())
		testkit.KnownBug(t, "refusing-host", err)
	})
	m.stream.Close()
	m.source.Close()

	restart := func(lacks string) {
		wantEqual(t, "the server after one without "+lacks, must(open(t, config).Visit(t.Context()))(t), want)
	}
	restart("the role")
	pgtest.Exec(t, reinstalled.URL(), "CREATE ROLE "+role+" LOGIN PASSWORD '"+password+"'")
	restart("the database")
	pgtest.Exec(t, reinstalled.URL(), "CREATE DATABASE "+database)
	pgtest.Exec(t, reinstalled.URL(), "REVOKE CONNECT ON DATABASE "+database+" FROM PUBLIC")
	restart("the right to connect")

	m.exec("ALTER ROLE " + role + " PASSWORD 'another'")
	if _, err := open(t, config).Visit(t.Context()); !errors.Is(err, ErrUnprepared) || sqlState(err) != stateBadPassword {
		t.Errorf("with a password that the primary refuses, a login gave %v", err)
	}
	config.AlternatePassword = "another"
	wantEqual(t, "the server with the other password", must(open(t, config).Visit(t.Context()))(t), want)
	pgtest.Exec(t, reinstalled.URL(), "ALTER ROLE "+role+" PASSWORD 'neither'")
	must(open(t, config).Control(t.Context()))(t)
}

func TestARefusalLeadsNoNodeToAFormerPrimary(t *testing.T) {
	p := newPair(t)
	earlier := p.node(lsn.Timeline{}, p.first, p.second)
	visit(t, earlier)
	later, want := p.failOver().Timeline(), p.identityOf(p.second)
	pgtest.Exec(t, p.second.URL(), "ALTER ROLE fanlight_postgres PASSWORD 'another'")
	withBoth := func(stored lsn.Timeline, servers ...*pgtest.Server) *Source {
		return open(t, Config{URL: p.node(stored, servers...).config.URL, AlternatePassword: "another", Timeline: stored})
	}

	for _, s := range []*Source{p.node(later, p.first, p.second), p.node(later, p.second, p.first), p.node(lsn.Timeline{}, p.second, p.first)} {
		if _, err := s.Visit(t.Context()); sqlState(err) != stateBadPassword {
			t.Errorf("a node without the promoted server's password got %v", err)
		}
	}
	wantEqual(t, "the server after one with the old password", must(withBoth(later, p.first, p.second).Visit(t.Context()))(t), want)

	missed := withBoth(earlier.Timeline(), p.second, p.first)
	eventually(t, "a node that missed the failover to reach the promoted server", func() bool {
		got, err := missed.Visit(t.Context())
		if err == nil && got != want {
			t.Fatal("it follows the former primary")
		}
		return err == nil
	})
}
