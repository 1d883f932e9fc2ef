package catalog

import (
	"cmp"
	"slices"
)

// Bound holds every value that a partition can have in the first column of its parent's partition key. None is NULL.
type Bound struct {
	// Column is one of the partition's own.
	Column int `json:"column"`
	// Values is set for a list.
	Values []string `json:"values,omitempty"`
	// Otherwise they start at Low and end before High, or at it. An empty end is open.
	Low         string `json:"low,omitempty"`
	High        string `json:"high,omitempty"`
	IncludeHigh bool   `json:"include_high,omitempty"`
}

// Partitioning is a partitioned table that can be read as one table, whatever partitions it has.
type Partitioning struct {
	// Table has the key that holds across all partitions, if there is one, and the indexes of the first.
	Table *Table
	// Leaves lists the descendants that hold rows, and Branches those that are partitioned themselves.
	Leaves, Branches []*Table
}

// AsOne gives a partitioned table as one scan reads it, or nil if none can. It records no look-up of a leaf: all that
// one means for the plan is in the result, which QueryDifferences compares. It does record the middle levels, since
// a reader of 0.2.0 doubts only the level that has lost a partition.
func (c *Catalog) AsOne(t *Table) *Table {
	c.consultRelation(t.Schema, t.Name)
	p := partitioningOf(t, byID(c.Tables))
	if p == nil {
		return nil
	}
	for _, branch := range p.Branches {
		c.consultRelation(branch.Schema, branch.Name)
	}
	return p.Table
}

// Partitionings gives one for each table for which AsOne is not nil.
func (c *Catalog) Partitionings() map[TableID]*Partitioning {
	if !slices.ContainsFunc(c.Tables, func(t *Table) bool { return t.Partitioned }) {
		return nil
	}
	all, tables := map[TableID]*Partitioning{}, byID(c.Tables)
	for _, t := range c.Tables {
		if p := partitioningOf(t, tables); p != nil {
			all[t.ID] = p
		}
	}
	return all
}

func byID(tables []*Table) map[TableID]*Table {
	found := make(map[TableID]*Table, len(tables))
	for _, t := range tables {
		found[t.ID] = t
	}
	return found
}

func partitioningOf(t *Table, tables map[TableID]*Table) *Partitioning {
	if !t.Partitioned {
		return nil
	}
	p := &Partitioning{Table: new(*t)}
	p.Table.Key = t.PrimaryKey()
	for pending := slices.Clone(t.Children); len(pending) > 0; pending = pending[1:] {
		child := tables[pending[0]]
		if child == nil || child.Unsupported != "" {
			return nil
		}
		columns := t.ColumnsIn(child)
		for i, c := range t.Columns {
			if !c.Dropped && (columns[i] < 0 || child.Columns[columns[i]].Generated != c.Generated) {
				return nil
			}
		}
		key := child.Key
		if child.Partitioned {
			key, p.Branches, pending = child.PrimaryKey(), append(p.Branches, child), append(pending, child.Children...)
		} else {
			p.Leaves = append(p.Leaves, child)
		}
		// A primary key has its table's partition key in it, so one that all levels share decides a row's leaf.
		if len(key) != len(p.Table.Key) || slices.ContainsFunc(p.Table.Key, func(i int) bool { return !slices.Contains(key, columns[i]) }) {
			p.Table.Key = nil
		}
	}
	if len(p.Leaves) == 0 {
		return nil
	}
	p.Table.Indexes = indexesFor(t, p.Leaves[0])
	return p
}

// ColumnsIn gives, for each of the table's columns, the one with its name in another table, or -1.
func (t *Table) ColumnsIn(other *Table) []int {
	columns := make([]int, len(t.Columns))
	for i, c := range t.Columns {
		switch {
		case c.Dropped:
			columns[i] = -1
		case i < len(other.Columns) && other.Columns[i].Name == c.Name && !other.Columns[i].Dropped:
			columns[i] = i
		default:
			columns[i] = other.ColumnIndex(c.Name)
		}
	}
	return columns
}

// indexesFor gives a leaf's indexes by its ancestor's columns, for estimates.
func indexesFor(t, leaf *Table) (indexes []*Index) {
	columns := leaf.ColumnsIn(t)
	for _, own := range leaf.Indexes {
		index := &Index{Columns: slices.Clone(own.Columns), Where: own.Where}
		for i, key := range index.Columns {
			index.Columns[i].Column = columns[key.Column]
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// answersAlike reports whether a plan for one suits the other, with the same look-ups. Either may be nil.
func (p *Partitioning) answersAlike(other *Partitioning) bool {
	return p != nil && other != nil && slices.Equal(p.Table.Key, other.Table.Key) && p.copyFailure() == other.copyFailure()
}

func (p *Partitioning) copyFailure() (state string) {
	for _, leaf := range p.Leaves {
		state = cmp.Or(state, leaf.CopyFailure)
	}
	return state
}

// WithAncestors adds to a doubt what it means for the tables above. Those may have had other rows if it has all of a
// middle level, and other values in a generated column that it has of a leaf.
func (c *Catalog) WithAncestors(d *Doubt, alwaysEmpty map[TableID]bool) *Doubt {
	if d == nil {
		return nil
	}
	names, parts := setOf(d.Names), map[string][]Part{}
	// An empty column asks for a whole table.
	anyDoubted := func(tables []*Table, column string) bool {
		return slices.ContainsFunc(tables, func(t *Table) bool {
			own := d.Parts[t.Name]
			return names[t.Name] && !alwaysEmpty[t.ID] &&
				(own == nil || slices.Contains(own, Part{Schema: t.Schema}) || slices.Contains(own, Part{Schema: t.Schema, Column: column}))
		})
	}
	for _, p := range c.Partitionings() {
		t := p.Table
		if anyDoubted(p.Branches, "") {
			parts[t.Name] = append(parts[t.Name], Part{Schema: t.Schema})
		}
		for _, column := range t.Columns {
			if column.Generated != "" && anyDoubted(p.Leaves, column.Name) {
				parts[t.Name] = append(parts[t.Name], Part{Schema: t.Schema, Column: column.Name})
			}
		}
	}
	return d.Join(DoubtOfParts(parts))
}
