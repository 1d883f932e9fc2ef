package source

import (
	"errors"
	"net"
	"net/url"
	"testing"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestALoginPassesOverAStandby(t *testing.T) {
	p := newPair(t)
	wantEqual(t, "the server", must(p.node(lsn.Timeline{}, p.second, p.first).Visit(t.Context()))(t), p.identityOf(p.first))
	if _, err := p.node(lsn.Timeline{}, p.second).Visit(t.Context()); !errors.Is(err, dburl.ErrStandby) {
		t.Errorf("a standby alone gave %v", err)
	}
}

// Each server of the tests has a password of its own.
func TestALoginPassesOverAHostThatRefusesIt(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	own := hostOf(t, primary.URL())
	both := withHosts(t, primary.URL(), hostOf(t, pgtest.Start(t).URL())+","+own)
	first := open(t, Config{URL: both})
	wantUndecided(t, first, own) // The other may be a promoted server with a new password.
	recorded := must(first.Follow(t.Context(), own))(t)
	s := open(t, Config{URL: both, Timeline: recorded})
	wantEqual(t, "the server", must(s.Visit(t.Context()))(t), visit(t, open(t, Config{URL: primary.URL()})))
	primary.Stop(t)
	if _, err := open(t, Config{URL: both, Timeline: recorded}).Visit(t.Context()); err == nil || errors.Is(err, ErrUnprepared) {
		t.Errorf("with the primary down, a node got %v, want an outage", err)
	}
}

func TestAWrongPasswordIsARefusalWithSeveralHostsToo(t *testing.T) {
	p := newPair(t)
	recorded := p.follower().Timeline()
	address := must(url.Parse(p.urlOf(p.second, p.first)))(t)
	right, _ := address.User.Password()
	address.User = url.UserPassword(address.User.Username(), "wrong")
	for _, stored := range []lsn.Timeline{{}, recorded} {
		if _, err := open(t, Config{URL: address.String(), Timeline: stored}).Visit(t.Context()); !errors.Is(err, ErrUnprepared) {
			t.Errorf("got %v, want a refusal", err)
		}
		wantEqual(t, "the server", visit(t, open(t, Config{URL: address.String(), AlternatePassword: right, Timeline: stored})), p.identityOf(p.first))
	}
}

func TestAReaderWorksBesideAListedHostThatIsSilent(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	m.source.Close()
	silent := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { silent.Close() })
	m.source = open(t, Config{URL: withHosts(t, m.engineURL, silent.Addr().String()+","+hostOf(t, m.engineURL)), Roles: []string{"postgres"}})
	must(m.source.Follow(t.Context(), hostOf(t, m.engineURL)))(t)
	visit(t, m.source)
	m.copy()
	check(t, m.connect())
	m.exec("UPDATE notes SET id = id + 1")
	m.verify()
}

func TestAReaderOfSeveralHostsGoesOnAfterItsPasswordIsReplaced(t *testing.T) {
	p := newPair(t)
	p.read(p.follower())
	held := must(p.source.pool.Keep(t.Context()))(t)
	defer held.Release()
	p.exec("ALTER ROLE fanlight_postgres PASSWORD 'another'")
	for range 2 { // The second has to ask all hosts.
		_, _ = p.source.Visit(t.Context())
	}
	check(t, p.source.conns.Vet(t.Context(), held.Conn().PgConn()))
}
