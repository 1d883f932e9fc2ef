package source

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
)

func TestAReaderGoesOnAfterItsPasswordIsReplaced(t *testing.T) {
	t.Parallel()
	m := follow(t, pgtest.Start(t).URL(), notes)
	m.verify()
	m.beatAndApply() // The fence's first look has closed the pool's sessions.
	// A node's heartbeats keep one session from going idle. This test's may come too seldom for that.
	go func() {
		for wait.Sleep(t.Context(), releasePoll) == nil {
			_, _ = m.source.Control(t.Context())
		}
	}()
	for _, sql := range []string{
		"ALTER ROLE fanlight_postgres PASSWORD 'another'",
		"ALTER TABLE notes ADD extra int",
		"ALTER SYSTEM SET work_mem = '5MB'",
		"SELECT pg_reload_conf()",
		"CREATE TABLE later AS SELECT 1 AS n",
	} {
		m.exec(sql)
		m.exec("UPDATE notes SET id = id + 1")
		m.verify()
	}
	if _, err := open(t, Config{URL: m.engineURL}).Control(t.Context()); sqlstate.Of(err) != sqlstate.BadPassword {
		t.Errorf("a new login gave %v", err)
	}
}

func TestANodeThatWasGivenTheNextPasswordLogsInWithEither(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	first, _ := must(url.Parse(m.engineURL))(t).User.Password()
	config := Config{URL: m.engineURL, AlternatePassword: "another", Roles: []string{"postgres"}}
	replace := func(password string) { m.exec("ALTER ROLE fanlight_postgres PASSWORD '" + password + "'") }
	m.source.Close()
	m.source = open(t, config)
	must(m.source.Control(t.Context()))(t)
	replace("another")
	m.copy()

	replace(first)
	check(t, m.connect())
	m.verify()

	replace("another")
	m.exec("ALTER DATABASE postgres SET TimeZone = 'America/Lima'; ALTER TABLE notes ALTER id TYPE bigint")
	m.verify()

	m.stream.Close()
	m.source.Close()
	must(open(t, config).Visit(t.Context()))(t)
	must(open(t, config).Control(t.Context()))(t)
	replace("neither")
	if _, err := open(t, config).Control(t.Context()); !errors.Is(err, ErrUnprepared) || sqlstate.Of(err) != sqlstate.BadPassword {
		t.Errorf("with two wrong passwords, a login gave %v", err)
	}
}

func TestAPasswordsFileIsReadAtEachLogin(t *testing.T) {
	t.Parallel()
	m := prepare(t, pgtest.Start(t).URL(), notes)
	engine := must(url.Parse(m.engineURL))(t)
	engine.User = url.User(engine.User.Username())
	for option, content := range map[string]string{"passfile": "*:*:*:*:%s\n", "service=app&servicefile": "[app]\npassword=%s\n"} {
		file := filepath.Join(t.TempDir(), "secret")
		replace := func(password string) {
			check(t, os.WriteFile(file, fmt.Appendf(nil, content, password), 0o600))
			m.exec("ALTER ROLE fanlight_postgres PASSWORD '" + password + "'")
		}
		replace("first")
		engine.RawQuery = option + "=" + file
		conns := open(t, Config{URL: engine.String(), Private: true}).conns
		replace("second")
		check(t, conns.Pool.Ping(t.Context()))
		must(conns.Hosts.LogIn(t.Context(), engine.Host))(t).Close(t.Context())
		must(conns.Replicate(t.Context()))(t).Close(t.Context())
		conns.StandDown()
	}
}
