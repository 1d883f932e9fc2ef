package catalog

import "github.com/fanlight/fanlight/internal/sql/value"

// StandIn holds what only the stand-in database needs. Nodes ignore it, and PostgreSQL's document
// leaves it out.
type StandIn struct {
	// LastID is the highest ID that a table, a sequence or a counter ever had.
	LastID TableID `json:"last_id"`
	// Edition is that of the stored definitions. See ddl.Edition.
	Edition       int             `json:"edition,omitempty"`
	Sequences     []*Sequence     `json:"sequences,omitempty"`
	DefaultGrants []*DefaultGrant `json:"default_grants,omitempty"`
}

// Account is what a role may do on the stand-in's own connections.
type Account struct {
	Login       bool `json:"login,omitempty"`
	Replication bool `json:"replication,omitempty"`
	NoInherit   bool `json:"no_inherit,omitempty"`
	// ConnectionLimit is nil for no limit.
	ConnectionLimit *int `json:"connection_limit,omitempty"`
	// MemberOf lists the roles that this one may switch to directly.
	MemberOf []string `json:"member_of,omitempty"`
}

// Sequence describes a sequence. Its value is not in the catalog, because it never rolls back.
type Sequence struct {
	Object
	ID        TableID `json:"id"`
	Start     int64   `json:"start"`
	Increment int64   `json:"increment"`
	Min       int64   `json:"min"`
	Max       int64   `json:"max"`
	// Table and Column name the column that owns the sequence. Table is zero if none does.
	Table  TableID `json:"table,omitempty"`
	Column int     `json:"column,omitempty"`
	// Type gives the limits where none are stated. Empty is bigint.
	Type value.Base `json:"type,omitempty"`
	// Restart is set once the sequence has been restarted.
	Restart *Restart `json:"restart,omitempty"`
}

// Restart gives a sequence another counter, so that a rollback finds the old one as it was.
type Restart struct {
	Counter TableID `json:"counter"`
	First   int64   `json:"first"`
}

// Counter gives the ID under which the sequence's value is kept, and the first value that it gives.
func (s *Sequence) Counter() (id TableID, first int64) {
	if s.Restart != nil {
		return s.Restart.Counter, s.Restart.First
	}
	return s.ID, s.Start
}

// DefaultGrant is given on each new object of a kind that Creator makes in Schema, or anywhere if
// Schema is empty.
type DefaultGrant struct {
	Grant
	Kind    string `json:"kind"` // "table", "sequence", "function" or "schema"
	Creator string `json:"creator"`
	Schema  string `json:"schema,omitempty"`
}

// OtherIndex is an index that no reader uses: one over expressions, or of another method than
// B-tree. The stand-in keeps it for its name, and to enforce it if it is unique.
type OtherIndex struct {
	Name   string   `json:"name"`
	Exprs  []string `json:"exprs"`
	Unique bool     `json:"unique,omitempty"`
	Where  string   `json:"where,omitempty"`
	Origin Origin   `json:"origin,omitempty"`
	// Included has the columns of INCLUDE.
	Included []int `json:"included,omitempty"`
	// Unsupported is as in Index.
	Unsupported string `json:"unsupported,omitempty"`
}

// Origin says which statement made an index.
type Origin string

// The origins.
const (
	ByCreateIndex Origin = ""
	ByConstraint  Origin = "constraint"
	// ByEither marks a unique index from format 1, which did not store that.
	ByEither Origin = "either"
)
