package source

import (
	"errors"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const styled = `CREATE TABLE styled (id int PRIMARY KEY, due date, rate float8, pause interval, span tstzrange, data bytea);
	ALTER DATABASE postgres SET DateStyle = 'SQL, DMY'; ALTER DATABASE postgres SET extra_float_digits = 0;
	ALTER DATABASE postgres SET IntervalStyle = sql_standard; ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo';
	ALTER DATABASE postgres SET bytea_output = escape`

func TestValuesAreRightBehindAProxyThatDropsParameters(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t).URL()
	m := follow(t, pgtest.Proxy(t, db, nil), styled)
	m.ownerURL = db
	m.exec(`INSERT INTO styled VALUES (1, '2031-03-04', 1 / float8 '3', interval '-1 day' - interval '2 hours', '[2031-03-04 05:06Z,)', '\x00ff')`)
	m.verify()
}

func TestALoginsOwnSettingsBeatThoseOfTheURL(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), styled)
	m.source.Close()
	m.source = open(t, Config{URL: m.engineURL + "?datestyle=German&Statement_Timeout=1&options=-c%20extra_float_digits%3D0", Roles: []string{"postgres"}})
	m.copy()
	check(t, m.connect())
	m.exec(`INSERT INTO styled VALUES (1, '2031-03-04', 1 / float8 '3')`)
	m.verify()
}

func TestAProxyThatChangesOptionsIsRefused(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), styled)
	wantRefusal := func(doing string, err error, part string) {
		t.Helper()
		if !errors.Is(err, dburl.ErrPooler) || !strings.Contains(err.Error(), part) {
			t.Errorf("%s gave %v, want a refusal with %q", doing, err, part)
		}
	}
	drop := func(login map[string]string) { delete(login, "options") }
	_, err := setup.Install(t.Context(), pgtest.Proxy(t, m.ownerURL, drop), setup.Options{})
	wantRefusal("the setup", err, "direct address")
	_, err = dburl.Connect(t.Context(), pgtest.Proxy(t, m.ownerURL, drop))
	wantRefusal("a plain login", err, "direct address")
	_, err = open(t, Config{URL: pgtest.Proxy(t, m.engineURL, drop)}).Control(t.Context())
	wantRefusal("a node's login", err, "direct address")

	restyle := func(login map[string]string) { login["DateStyle"] = "German" }
	_, err = open(t, Config{URL: pgtest.Proxy(t, m.engineURL, restyle), Private: true}).Copy(t.Context(), 1, store.Options{})
	wantRefusal("a copy", err, "DateStyle")
}
