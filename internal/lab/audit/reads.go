package audit

import (
	"slices"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// reads is a Reader that notes the ranges it is asked for. It is the audit's filter: the executor
// is deterministic, so a commit that changes no row in any range that it read cannot change its answer.
type reads struct {
	access.Reader
	catalog *catalog.Catalog
	// noted has each range under its first equality, and columns lists those for each table.
	noted   map[shelf][]noted
	columns map[catalog.TableID][]int
	// rows counts the rows that were read, and now is set if the time was too.
	rows int
	now  bool
	// due is where to evaluate again, once a sweep has found a commit that touches the ranges.
	due lsn.Position
}

// shelf is a table's ranges that want one value in a column, or with noColumn those that have no equality.
type shelf struct {
	table  catalog.TableID
	column int
	hash   uint64
}

const noColumn = -1

// noted is a range that was read. If the read stopped early, last is the row at which it did.
type noted struct {
	access.Range
	order []value.Order
	last  value.Row
}

func newReads(at moment) *reads {
	return &reads{Reader: at.reader, catalog: at.catalog, noted: map[shelf][]noted{}, columns: map[catalog.TableID][]int{}}
}

// Read implements access.Reader.
func (r *reads) Read(request *access.Request, yield func(value.Row) bool) error {
	// The executor may reuse the request's memory.
	table, order, ranges := request.Table, slices.Clone(request.Order), make([]access.Range, len(request.Ranges))
	for i, asked := range request.Ranges {
		asked = request.Derived.Without(asked)
		ranges[i].Equal = slices.Clone(asked.Equal)
		if asked.Span != nil {
			ranges[i].Span = new(*asked.Span)
		}
	}
	// A commit's rows have no derived columns to be ordered by.
	stored := request.Derived == nil
	var last value.Row
	err := r.Reader.Read(request, func(row value.Row) bool {
		r.rows++
		more := yield(row)
		if !more && stored {
			last = row
		}
		return more
	})
	for _, read := range ranges {
		at := shelf{table: table, column: noColumn}
		if len(read.Equal) > 0 {
			at.column, at.hash = read.Equal[0].Column, value.Hash(0, read.Equal[0].Value)
		}
		r.noted[at] = append(r.noted[at], noted{Range: read, order: order, last: last})
		if !slices.Contains(r.columns[table], at.column) {
			r.columns[table] = append(r.columns[table], at.column)
		}
	}
	return err
}

// touchedBy reports whether the commit may change what was read.
func (r *reads) touchedBy(commit *entry.Commit) bool {
	return commit.Catalog != r.catalog || len(commit.Reshaped) > 0 || slices.ContainsFunc(commit.Changes, func(change entry.TableChange) bool {
		return change.Old != "" && r.covers(change.Table, change.Old) || change.New != "" && r.covers(change.Table, change.New)
	})
}

func (r *reads) covers(table catalog.TableID, row value.Row) bool {
	for _, column := range r.columns[table] {
		at := shelf{table: table, column: column}
		if column != noColumn {
			at.hash = value.Hash(0, row.Value(column))
		}
		for _, read := range r.noted[at] {
			if read.Contains(row) && (read.last == "" || value.CompareRows(read.order, row, read.last) <= 0) {
				return true
			}
		}
	}
	return false
}
