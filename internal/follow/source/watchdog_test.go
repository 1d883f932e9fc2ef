package source

import (
	"io"
	"net"
	"net/url"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/copytext"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// deafness passes on what a server sends, until a megabyte has come. It then takes nothing on any connection, as a paused node would.
type deafness struct {
	passed       atomic.Int64
	began, ended chan struct{}
	begin        sync.Once
	// mute also holds back what the node sends.
	mute bool
}

func (d *deafness) Write(data []byte) (int, error) {
	if d.passed.Add(int64(len(data))) > 1<<20 {
		d.begin.Do(func() { close(d.began) })
		<-d.ended
	}
	return len(data), nil
}

func (d *deafness) relay(listener net.Listener, socket string) {
	for {
		node, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("unix", socket)
		if err != nil {
			node.Close()
			continue
		}
		go func() {
			if d.mute {
				_, _ = io.Copy(io.MultiWriter(d, server), node)
			} else {
				_, _ = io.Copy(server, node)
			}
			_, _ = d.Write(nil) // A paused node does not hang up.
			server.Close()
		}()
		go func() { _, _ = io.Copy(io.MultiWriter(d, node), server); node.Close() }()
	}
}

// overSocket gives the engine's URL with a socket's directory, and that socket's name.
func (m *mirror) overSocket(dir string) (engineURL, name string) {
	local := must(url.Parse(m.engineURL))(m.t)
	name = ".s.PGSQL." + local.Port()
	local.Host, local.RawQuery = "", url.Values{"host": {dir}, "port": {local.Port()}}.Encode()
	return local.String(), name
}

const longTable = "CREATE TABLE long AS SELECT n, repeat('x', 100000) FROM generate_series(1, 400) n"

func TestAStalledReadOverAUnixSocketLetsAMigrationPass(t *testing.T) {
	t.Parallel()
	for _, migration := range []string{"ALTER TABLE long ADD extra int", "CREATE INDEX CONCURRENTLY ON long (n)"} {
		t.Run(migration, func(t *testing.T) {
			t.Parallel()
			dir, front := pgtest.SocketDir(t), pgtest.SocketDir(t)
			m := prepare(t, pgtest.Start(t, "unix_socket_directories="+dir).URL(), longTable)
			table := must(setup.Describe(t.Context(), m.ownerURL))(t).TableNamed("public", "long")
			engineURL, name := m.overSocket(front)
			listener := must(net.Listen("unix", filepath.Join(front, name)))(t)
			defer listener.Close()
			d := &deafness{began: make(chan struct{}), ended: make(chan struct{})}
			go d.relay(listener, filepath.Join(dir, name))
			hear := sync.OnceFunc(func() { close(d.ended) })
			defer hear()

			s, read := open(t, Config{URL: engineURL}), make(chan error, 1)
			check(t, s.widen(t.Context()))
			go func() {
				_, err := s.read(t.Context(), tableRead{table: table, Chunking: copytext.Chunking{ChunkBytes: stepTextBytes, Goroutines: 1}, take: func([]value.Row) {}})
				read <- err
			}()
			select {
			case <-d.began:
			case err := <-read:
				t.Fatalf("the read ended with %v", err)
			}
			owner := pgtest.Connect(t, m.ownerURL)
			must(owner.Exec(t.Context(), "SET lock_timeout = '7s'"))(t)
			must(owner.Exec(t.Context(), migration))(t)
			hear()
			if err := <-read; err == nil {
				t.Error("the read did not notice that it was ended")
			}
		})
	}
}

func TestAPausedFirstCopyLetsAnIndexBeBuilt(t *testing.T) {
	t.Parallel()
	dir, front := pgtest.SocketDir(t), pgtest.SocketDir(t)
	m := prepare(t, pgtest.Start(t, "unix_socket_directories="+dir).URL(), notes+";"+longTable)
	engineURL, name := m.overSocket(front)
	listener := must(net.Listen("unix", filepath.Join(front, name)))(t)
	defer listener.Close()
	d := &deafness{began: make(chan struct{}), ended: make(chan struct{}), mute: true}
	d.passed.Store(-16 << 20) // The catalog and a part of the long table pass first.
	go d.relay(listener, filepath.Join(dir, name))
	defer close(d.ended)

	m.source.Close()
	s, copied := open(t, Config{URL: engineURL, Roles: []string{"postgres"}}), make(chan error, 1)
	go func() {
		_, err := s.Copy(t.Context(), 1, store.Options{})
		copied <- err
	}()
	select {
	case <-d.began:
	case err := <-copied:
		t.Fatalf("the copy ended with %v", err)
	}
	owner := pgtest.Connect(t, m.ownerURL)
	must(owner.Exec(t.Context(), "SET lock_timeout = '30s'"))(t)
	must(owner.Exec(t.Context(), "CREATE INDEX CONCURRENTLY ON notes (id)"))(t)
}

func TestTablesAreCopiedOverAUnixSocket(t *testing.T) {
	t.Parallel()
	dir := pgtest.SocketDir(t)
	m := prepare(t, pgtest.Start(t, "unix_socket_directories="+dir).URL(), notes+";"+longTable+"; CREATE TABLE a AS TABLE notes; CREATE TABLE b AS TABLE notes")
	m.source.Close()
	engineURL, _ := m.overSocket(dir)
	m.source = open(t, Config{URL: engineURL, Roles: []string{"postgres"}})
	m.copy()
	wantEqual(t, "the tables that were left for later", len(m.catalog().Copying()), 0)
	check(t, m.connect())
	m.exec("ALTER TABLE long ALTER n TYPE bigint; CREATE TABLE c AS TABLE notes; CREATE TABLE d AS TABLE notes")
	m.verify()
}
