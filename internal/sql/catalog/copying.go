package catalog

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// BacklogID is the table that holds the changes to tables that are being copied again, until their
// rows have arrived. It exists only on nodes, and only while there is such a table. No table of a
// database that Fanlight follows has this ID, since those of applications start at 16384.
const BacklogID TableID = 16383

// The columns of the backlog. The first three are its key, and put each table's changes in order.
const (
	BacklogTable = iota
	BacklogPosition
	BacklogPlace // among the ops of its commit
	BacklogTransaction
	BacklogOp
)

// CopyProgress says how far a copy that goes range by range has come. It is immutable.
type CopyProgress struct {
	// Since is a transaction ID with its epoch. All before it had ended when the copy began.
	Since uint64 `json:"since"`
	// File is the table's relfilenode, and Pages the size that it had then.
	File  uint32 `json:"file"`
	Pages int64  `json:"pages"`
	// The rows of the first Done pages have been sent, and maybe some of the next RangePages.
	Done       int64 `json:"done"`
	RangePages int64 `json:"range_pages"`
}

// Queried reports whether the table's rows are there for queries to read.
func (t *Table) Queried() bool { return t.Copying == 0 && t.ID != BacklogID }

// Marking gives a copy of the catalog in which some more tables are being copied again.
func (c *Catalog) Marking(tables []TableID) *Catalog {
	marked := *c
	marked.Tables = slices.Clone(c.Tables)
	for i, t := range marked.Tables {
		if slices.Contains(tables, t.ID) {
			marked.Tables[i] = new(*t)
			marked.Tables[i].Copying = 1
		}
	}
	marked.FitBacklog()
	return &marked
}

// Drifting gives a catalog in which some tables have another Drifted.
func (c *Catalog) Drifting(columns map[TableID][]int) *Catalog {
	amended := *c
	amended.Tables = slices.Clone(c.Tables)
	for i, t := range amended.Tables {
		if drifted := columns[t.ID]; len(drifted) > 0 {
			amended.Tables[i] = new(*t)
			amended.Tables[i].Drifted = drifted
		}
	}
	return &amended
}

// Copying lists the tables that are being copied again.
func (c *Catalog) Copying() (tables []TableID) {
	for _, t := range c.Tables {
		if t.Copying != 0 {
			tables = append(tables, t.ID)
		}
	}
	return tables
}

// AnyCopying reports whether one of these tables is being copied again, or a partition of one.
func (c *Catalog) AnyCopying(tables []TableID) bool { return len(c.CopyingAmong(tables)) > 0 }

// CopyingAmong lists those of some tables and their partitions that are being copied again.
func (c *Catalog) CopyingAmong(tables []TableID) (copying []*Table) {
	if len(c.Copying()) == 0 {
		return nil
	}
	all := byID(c.Tables)
	for pending := slices.Clone(tables); len(pending) > 0; pending = pending[1:] {
		switch t := all[pending[0]]; {
		case t == nil:
		case t.Partitioned:
			pending = append(pending, t.Children...)
		case t.Copying != 0:
			copying = append(copying, t)
		}
	}
	return copying
}

// FitBacklog gives a catalog the backlog if it needs one, and otherwise none. It is called before the
// catalog is shared, and changes the list of tables in place.
func (c *Catalog) FitBacklog() {
	c.Tables = slices.DeleteFunc(c.Tables, func(t *Table) bool { return t.ID == BacklogID })
	if len(c.Copying()) == 0 {
		return
	}
	number := value.Type{Base: value.BaseInt8}
	c.Tables = append(c.Tables, &Table{
		Object: Object{Schema: "fanlight", Name: "backlog"},
		ID:     BacklogID,
		Columns: []*Column{
			BacklogTable:       {Name: "table_id", Type: number},
			BacklogPosition:    {Name: "position", Type: number},
			BacklogPlace:       {Name: "place", Type: number},
			BacklogTransaction: {Name: "transaction", Type: number},
			BacklogOp:          {Name: "op", Type: value.Type{Base: value.BaseBytea}},
		},
		Key:         []int{BacklogTable, BacklogPosition, BacklogPlace},
		Unsupported: "it is Fanlight's own",
	})
}
