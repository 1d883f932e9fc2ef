package catalog

import (
	"maps"
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// Stamp says which state of PostgreSQL's own catalogs a Catalog describes. Any reader of the log can
// compare it with the database, and so knows what has changed since, or has changed and changed back.
type Stamp struct {
	// Versions has a digest for each kind of thing and bare name, such as "relation notes".
	Versions map[string]int64 `json:"versions"`
	// Inventory has the rows behind some of those digests. Only a reader of the same Edition can use it.
	Inventory []byte `json:"inventory,omitempty"`
	// Rows has an item for each table that is followed.
	Rows map[TableID]*Rows `json:"rows,omitempty"`
	// Spellings has what decides the text of the values of each enumerated or composite type in those
	// tables, by the type's OID. A new item leaves the old values as they were.
	Spellings map[uint32][]string `json:"spellings,omitempty"`
	// Known has, for some of PostgreSQL's catalogs, the OIDs of the rows that Versions accounts for, as the text of
	// a multirange. One that has been deleted stays for as long as an index still has it.
	Known map[string]string `json:"known,omitempty"`
	// Dropped has those of them whose objects had been dropped, and so can never change again.
	Dropped map[string]string `json:"dropped,omitempty"`
	// Buried has an item for each deleted row without an OID that Versions accounts for, by its place in an index.
	// The item is a transaction ID, with its epoch, that is not after the deletion's.
	Buried map[string][]int64 `json:"buried,omitempty"`
	// Unread lists the names of objects that could not be described, because someone held a lock.
	Unread []string `json:"unread,omitempty"`
	// Server is the one that was described.
	Server Server `json:"server,omitzero"`
	// LoadedMicros is when the server last read its configuration, in Unix microseconds.
	LoadedMicros int64 `json:"loaded_micros"`
	// Reloading is set if everyone is in doubt only for a reload. The next reader can tell when that ends.
	Reloading bool `json:"reloading,omitempty"`
	// ReloadedUnwatched is set while commits have yet to show whether a reload matters that no reader saw in time.
	ReloadedUnwatched bool `json:"reloaded_unwatched,omitempty"`
	// Changed is a position after every change that was found.
	Changed lsn.Position `json:"changed,omitempty"`
	// Ahead is what the stream had not reached when the stamp was taken.
	Ahead *Ahead `json:"ahead,omitempty"`
	// Narrow is set once the columns that nothing may read are Unheld. That waits for the last node of an earlier release.
	Narrow  bool    `json:"narrow,omitempty"`
	Surplus Surplus `json:"surplus,omitzero"`
	// Edition is that of the reader which took the stamp. One of an earlier release drops it, with all else that it does not know.
	Edition int `json:"edition,omitempty"`
}

// Surplus counts the columns that are still held though nothing reads them now. They go at Until, in Unix seconds.
type Surplus struct {
	Columns int   `json:"columns"`
	Until   int64 `json:"until"`
}

// Ahead lists the parts of a stamp that hold only if the log up to a position is not lost.
type Ahead struct {
	Until lsn.Position `json:"until"`
	// Versions has keys of the stamp's.
	Versions []string `json:"versions,omitempty"`
	// Tables lists those whose stored rows were judged by what lies there.
	Tables []TableID `json:"tables,omitempty"`
	// Altered lists those whose columns changed there, and whose stored values did not.
	Altered []TableID `json:"altered,omitempty"`
}

// Extended gives a copy that lasts until a later position. It is empty if the stream has passed all of this one, which may be nil.
func (a *Ahead) Extended(passed, until lsn.Position) *Ahead {
	if a == nil || passed >= a.Until {
		return &Ahead{Until: until}
	}
	return &Ahead{Until: until, Versions: slices.Clone(a.Versions), Tables: slices.Clone(a.Tables), Altered: slices.Clone(a.Altered)}
}

// On gives what a stamp proves on a server whose log is the stream's up to head, and what it may have lost there.
// Another server, or another run of the same, gives out again the transaction IDs and OIDs of a log that it has lost.
func (s *Stamp) On(server Server, head lsn.Position) (proven *Stamp, lost *Ahead) {
	if s.Server == server {
		return s, nil
	}
	proven = new(*s)
	proven.Buried, proven.Ahead = nil, nil
	if s.Ahead == nil || head >= s.Ahead.Until {
		return proven, nil
	}
	proven.Versions, proven.Known, proven.Dropped, proven.Inventory = maps.Clone(s.Versions), nil, nil, nil
	for _, key := range s.Ahead.Versions {
		proven.Versions[key] = ^s.Versions[key] // It differs even if the server has the same.
	}
	return proven, s.Ahead
}

// Server is one run of one PostgreSQL server. Its times say nothing about another's.
type Server struct {
	StartedMicros int64  `json:"started_micros"`
	Timeline      string `json:"timeline"`
	// ResetMicros is when its statistics were last reset. Only that shows a recovery from the crash of one process.
	ResetMicros int64 `json:"reset_micros,omitempty"`
}

// Restarted reports whether there has been a restart or a promotion since an earlier run.
func (s Server) Restarted(since Server) bool {
	return s.StartedMicros != since.StartedMicros || s.Timeline != since.Timeline
}

// Rows is what the stored rows of a table depend on.
type Rows struct {
	// File changes with each rewrite, and Columns with each change to any column.
	File    uint32 `json:"file"`
	Columns int64  `json:"columns"`
	// Key is the OID of the constraint or index that keeps the key unique. Between two, it may not have been.
	Key uint32 `json:"key,omitempty"`
	// Unique has the OIDs of the indexes that are unique at every moment, the key's first.
	Unique []uint32 `json:"unique,omitempty"`
	// Types has the OID of each column's type, or zero for a column that the log leaves out.
	Types []uint32 `json:"types"`
	// Formulas has the OID of each stored generated column's expression, by the column's index. Any change of the type gives another.
	Formulas map[int]uint32 `json:"formulas,omitempty"`
	// Libraries describes all else that the values of the stored columns that nodes compute depend on.
	Libraries string `json:"libraries,omitempty"`
	// Earlier is set while the table's columns are in doubt. It is Types as it was before that.
	Earlier []uint32 `json:"earlier,omitzero"`
	// OwnNames may be set with Earlier. It has some of the columns that have come or gone since, each with the only name
	// that it has had meanwhile, and that no other has had.
	OwnNames map[int]string `json:"own_names,omitempty"`
	// Has may be set with Earlier. It says of some columns that have gone since whether the next commit's rows still have them. It is never logged.
	Has map[int]bool `json:"-"`
	// Unwritten is set for a new partition that has never had a row. It is never logged.
	Unwritten bool `json:"-"`
	// Spelled lists the types whose Spellings the rows depend on.
	Spelled []uint32 `json:"spelled,omitempty"`
}

// SameValues reports whether two of PostgreSQL's types, given by OID, have the same text for the same bytes.
func SameValues(a, b uint32) bool {
	const text, varchar = 25, 1043
	return a == b || a == text && b == varchar || a == varchar && b == text
}

// StoresGenerated reports whether PostgreSQL stores a generated column in a table's rows. Before version 18 it stores all.
func (c *Catalog) StoresGenerated(t *Table, column int) bool {
	if c.Release < 18 || c.Stamp == nil {
		return c.Release != 0 && c.Release < 18
	}
	rows := c.Stamp.Rows[t.ID]
	return rows != nil && rows.Formulas[column] != 0
}

// OtherKind is the kind of Versions that indexes and sequences have, unless a table or a view has their name.
const OtherKind = "other"

// HasIndexOrSequence reports whether any schema may have one of a name that no table or view has. Relations lacks those indexes.
func (c *Catalog) HasIndexOrSequence(name string) bool {
	if c.consultRelation("", name); c.Stamp == nil {
		return false
	}
	_, has := c.Stamp.Versions[OtherKind+" "+name]
	return has
}

// OnPostgreSQL reports whether the catalog was read from outside. The stand-in logs its own.
func (c *Catalog) OnPostgreSQL() bool { return c.Stamp != nil }
