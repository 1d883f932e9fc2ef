package ddl

import (
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Superuser is the role that owns everything in a new database.
const Superuser = "postgres"

// FirstUserID is the ID of the first table or sequence that a user makes, as in PostgreSQL.
const FirstUserID catalog.TableID = 16384

// PositionType is pg_lsn. It is opaque because its text would compare in the wrong order.
var PositionType = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.pg_lsn"}

//go:embed initial.sql
var initialScript string

// Initial is the catalog of a new database: the roles anon and authenticated, the auth functions,
// the engine's own objects and the system tables.
var Initial = sync.OnceValue(func() *catalog.Catalog {
	open := []catalog.Grant{{Role: catalog.Public, Privilege: "USAGE"}}
	cat, err := Run(&catalog.Catalog{
		Version:   catalog.Version,
		Collation: catalog.Collation{Provider: "libc", Locale: "C.UTF-8"},
		Roles:     []*catalog.Role{{Name: Superuser, Superuser: true, BypassRLS: true, Account: catalog.Account{Login: true, Replication: true}}},
		Schemas:   []*catalog.Schema{{Object: catalog.Object{Name: defaultSchema, Owner: Superuser, Grants: open}}},
	}, initialScript)
	if err != nil {
		panic(fmt.Sprintf("the built-in schema is broken: %v", err))
	}
	for _, column := range cat.TableNamed("pg_catalog", "pg_replication_slots").Columns {
		if strings.HasSuffix(column.Name, "_lsn") {
			column.Type = PositionType
		}
	}
	cat.StandIn.LastID, cat.StandIn.Edition = FirstUserID-1, Edition
	return cat
})

// Build is the catalog after a script of schema statements in a new database.
func Build(script string) (*catalog.Catalog, error) { return Run(Initial(), script) }

// Run applies a script of schema statements as the superuser, to a database without rows.
func Run(cat *catalog.Catalog, script string) (*catalog.Catalog, error) {
	stmts, err := parse.Script(script)
	if err != nil {
		return nil, err
	}
	for _, stmt := range stmts {
		result, err := Apply(cat, Superuser, stmt.Stmt)
		if err != nil {
			return nil, err
		}
		cat = result.Catalog()
	}
	return cat, nil
}
