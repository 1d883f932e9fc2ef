package setup

import (
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func hostOf(t *testing.T, server *pgtest.Server) string {
	t.Helper()
	address, err := url.Parse(server.URL())
	testkit.Check(t, err)
	return address.Host
}

func TestTheToolsRefuseTwoPrimaries(t *testing.T) {
	t.Parallel()
	former := pgtest.Start(t)
	successor := former.NewStandby(t)
	successor.Promote(t)
	beside := func(host string) string {
		return strings.Replace(former.URL(), hostOf(t, former), hostOf(t, former)+","+host, 1)
	}
	both := beside(hostOf(t, successor))
	_, bySetup := Install(t.Context(), both, Options{})
	_, byCheck := Describe(t.Context(), both)
	for _, err := range []error{bySetup, byCheck, Undo(t.Context(), both)} {
		if !errors.Is(err, errTwoPrimaries) || !strings.Contains(err.Error(), hostOf(t, successor)) {
			t.Errorf("got %v, want a refusal that names both hosts", err)
		}
	}
	successor.Stop(t)
	proxy, err := url.Parse(pgtest.Proxy(t, former.URL(), func(map[string]string) {}))
	testkit.Check(t, err)
	for _, db := range []string{both, beside(proxy.Host)} {
		if installed, err := Installed(t.Context(), db); installed || err != nil {
			t.Errorf("with one primary got %v and %v", installed, err)
		}
	}
}

func TestTheSetupChangesNoServerThatASilentHostMayHaveReplaced(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	other := server.NewStandby(t)
	both := strings.Replace(server.URL(), hostOf(t, server), hostOf(t, server)+","+hostOf(t, other), 1)
	install(t, both, Options{})
	install(t, both, Options{})
	other.Stop(t)
	options := Options{LeaveOut: []string{"public.cards"}}
	if _, err := Install(t.Context(), both, options); !errors.Is(err, errTwoPrimaries) || !strings.Contains(err.Error(), hostOf(t, other)) {
		t.Errorf("with no node, got %v", err)
	}

	reader, err := replicate(t.Context(), pgtest.Connect(t, server.URL()))
	testkit.Check(t, err)
	defer reader.Close(t.Context())
	_, err = pglogrepl.CreateReplicationSlot(t.Context(), reader, "fanlight_postgres_1", "pgoutput", pglogrepl.CreateReplicationSlotOptions{})
	testkit.Check(t, err)
	testkit.Check(t, pglogrepl.StartReplication(t.Context(), reader, "fanlight_postgres_1", 0,
		pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names 'fanlight'"}}))
	install(t, both, options)
}

func TestTheToolsPassOverAStandby(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.NewStandby(t)
	hosts := hostOf(t, standby) + "," + hostOf(t, primary)
	db := strings.Replace(primary.URL(), hostOf(t, primary), hosts, 1)

	testkit.Check(t, Check(t.Context(), db))
	engineURL, err := Install(t.Context(), db, Options{})
	if testkit.Check(t, err); !strings.Contains(engineURL, hosts) {
		t.Errorf("the nodes' URL %s lacks a host", engineURL)
	}
	_, err = Describe(t.Context(), db)
	testkit.Check(t, err)
	testkit.Check(t, Undo(t.Context(), db))
	if installed, err := Installed(t.Context(), db); installed || err != nil {
		t.Errorf("after undoing the setup got %v and %v", installed, err)
	}
	if _, err := Describe(t.Context(), standby.URL()); !errors.Is(err, dburl.ErrStandby) {
		t.Errorf("a standby alone gave %v", err)
	}
}
