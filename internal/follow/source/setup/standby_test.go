package setup

import (
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

func TestTheToolsPassOverAStandby(t *testing.T) {
	t.Parallel()
	primary := pgtest.Start(t)
	standby := primary.NewStandby(t)
	hostOf := func(server *pgtest.Server) string {
		address, err := url.Parse(server.URL())
		testkit.Check(t, err)
		return address.Host
	}
	hosts := hostOf(standby) + "," + hostOf(primary)
	db := strings.Replace(primary.URL(), hostOf(primary), hosts, 1)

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
