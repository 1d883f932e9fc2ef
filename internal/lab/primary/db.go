// Package primary is the stand-in database: a small single-primary server that behaves as
// PostgreSQL does toward the engine and toward ordinary clients.
//
// This package is its sessions, without sockets. Package pgwire serves them, txn runs their
// statements, ddl changes the catalog, and storage keeps what is committed.
package primary

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/fanlight/fanlight/internal/base/vfs"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/lab/primary/ddl"
	"github.com/fanlight/fanlight/internal/lab/primary/storage"
	"github.com/fanlight/fanlight/internal/lab/primary/txn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// The names that a client connects with.
const (
	Database   = "postgres"
	Superuser  = ddl.Superuser
	EngineRole = "fanlight"
)

// MaxConnections bounds the sessions of a database.
const MaxConnections = 1000

const tooManyConnections sqlerr.Code = "53300"

// Options configure a DB.
type Options = storage.Options

// DB is an open database. Its methods are safe for concurrent use.
type DB struct {
	storage *storage.Storage
	shared  *txn.Shared

	mu       sync.Mutex
	sessions map[int32]*Session
	lastPID  int32
}

// Open recovers the database in a directory, or makes a new one. With a vfs.Memory it needs no disk.
func Open(dir vfs.Dir, options Options) (*DB, error) {
	s, err := storage.Open(dir, options)
	if err != nil {
		return nil, err
	}
	if s.Tables.Head() == 0 {
		cat, zero := new(*ddl.Initial()), value.Int(0)
		cat.OrderSecret = cmp.Or(options.OrderSecret, catalog.NewOrderSecret())
		control := value.NewRow(value.Int(1), zero, zero, zero, value.Text(""))
		first := []entry.Op{{Kind: entry.SetCatalog, Catalog: cat}, {Kind: entry.Insert, Table: cat.TableNamed("fanlight", "control").ID, New: control}}
		if _, err := s.Commit(first, nil, nil); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if err := upgrade(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return &DB{storage: s, shared: txn.NewShared(s), sessions: map[int32]*Session{}}, nil
}

// upgrade commits the present edition of an earlier release's catalog. Nodes get it as they get any schema change.
func upgrade(s *storage.Storage) error {
	cat := s.Catalog()
	switch edition := cat.StandIn.Edition; {
	case edition > ddl.Edition:
		return fmt.Errorf("the directory is from a later release: its definitions are of edition %d, and this one reads edition %d", edition, ddl.Edition)
	case edition < ddl.Edition:
		var refusals []string
		cat, refusals = ddl.RefuseUnknown(cat)
		for _, refusal := range refusals {
			slog.Warn("refusing " + refusal)
		}
	}
	if cat.OrderSecret == "" {
		cat = new(*cat)
		cat.OrderSecret = catalog.NewOrderSecret()
	}
	if cat = ddl.WithSystemTables(cat); cat == s.Catalog() {
		return nil
	}
	_, err := s.Commit([]entry.Op{{Kind: entry.SetCatalog, Catalog: cat}}, nil, nil)
	return err
}

// Close stops the database, and makes its sessions fail.
func (db *DB) Close() error { return db.storage.Close() }

// Storage is the committed state.
func (db *DB) Storage() *storage.Storage { return db.storage }

// Store is the committed tables.
func (db *DB) Store() *store.Store { return db.storage.Tables }

// Waiting counts the sessions that wait for a lock.
func (db *DB) Waiting() int { return db.shared.Waiting() }

// Secret is the stored form of a role's password, or "" if it has none.
func (db *DB) Secret(role string) string {
	pin := db.Store().PinHead()
	defer pin.Release()
	snapshot := pin.Snapshot()
	if row, ok := snapshot.Get(snapshot.Catalog().TableNamed("pg_catalog", "pg_authid").ID, value.Text(role)); ok {
		return row.Value(1).Str()
	}
	return ""
}

// Client describes who connects. The caller has checked the password.
type Client struct {
	User string
	// Settings are the session's defaults. Those that the stand-in cannot honour keep its own values.
	Settings map[string]string
	// Replication is set for a connection that may use slots.
	Replication bool
}

// Connect starts a session.
func (db *DB) Connect(client Client) (*Session, error) {
	role := db.storage.Catalog().Role(client.User)
	switch {
	case role == nil || !role.Account.Login:
		return nil, sqlerr.New(sqlerr.InvalidAuthorization, "role %q is not permitted to log in", client.User)
	case client.Replication && !readsEverything(role):
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to start WAL sender")
	}
	s, err := newSession(db, client)
	if err != nil {
		return nil, err
	}
	if err := db.register(s, role.Account.ConnectionLimit); err != nil {
		s.terminate(err)
		return nil, err
	}
	return s, nil
}

// readsEverything reports whether a role may read the log, and so every row that there was.
func readsEverything(role *catalog.Role) bool {
	return role != nil && (role.Superuser || role.Account.Replication)
}

func (db *DB) register(s *Session, limit *int) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	own := 0
	for _, other := range db.sessions {
		if other.client.User == s.client.User {
			own++
		}
	}
	switch {
	case len(db.sessions) >= MaxConnections:
		return sqlerr.New(tooManyConnections, "sorry, too many clients already")
	case limit != nil && own >= *limit:
		return sqlerr.New(tooManyConnections, "too many connections for role %q", s.client.User)
	}
	for s.PID == 0 || db.sessions[s.PID] != nil {
		db.lastPID = db.lastPID%math.MaxInt32 + 1
		s.PID = db.lastPID
	}
	db.sessions[s.PID] = s
	return nil
}

func (db *DB) unregister(s *Session) {
	db.mu.Lock()
	defer db.mu.Unlock()
	delete(db.sessions, s.PID)
}

// Session finds a session by its PID, or returns nil.
func (db *DB) Session(pid int32) *Session {
	db.mu.Lock()
	defer db.mu.Unlock()
	return db.sessions[pid]
}

func (db *DB) listSessions() []*Session {
	db.mu.Lock()
	defer db.mu.Unlock()
	return slices.Collect(maps.Values(db.sessions))
}
