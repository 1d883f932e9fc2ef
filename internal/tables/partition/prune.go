package partition

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// level is a table in the tree of partitions: a leaf, or one whose children divide the values of a column.
type level struct {
	leaf *leaf
	// column is one of the whole's. bounded is in its order, and two neighbours share at most an end.
	column  int
	bounded []share
	// unbounded has the children that may hold any value, such as a default partition or those of a hash.
	unbounded []*level
}

// share is some of the values that a child holds.
type share struct {
	access.Span
	child *level
}

// newLevel also adds the leaves below a table to t.
func (t *Table) newLevel(table *catalog.Table, descendants map[catalog.TableID]*catalog.Table) *level {
	if !table.Partitioned {
		l := newLeaf(t.definition, table, len(t.leaves))
		t.leaves = append(t.leaves, l)
		return &level{leaf: l}
	}
	at := &level{}
	for _, id := range table.Children {
		child, first := descendants[id], len(t.leaves)
		below, spans := t.newLevel(child, descendants), spansOf(child)
		var extent *access.Span
		if len(spans) == 0 {
			at.unbounded = append(at.unbounded, below)
		} else {
			at.column = t.definition.ColumnIndex(child.Columns[child.Bound.Column].Name)
			extent = &access.Span{Low: spans[0].Low, High: spans[len(spans)-1].High}
		}
		for _, span := range spans {
			at.bounded = append(at.bounded, share{span, below})
		}
		for _, l := range t.leaves[first:] {
			l.extent = extent // The top level is the last to set it.
		}
	}
	slices.SortFunc(at.bounded, func(a, b share) int { return compareSpans(a.Span, b.Span) })
	return at
}

// spansOf gives a partition's values in order, or none if they are not known.
func spansOf(t *catalog.Table) (spans []access.Span) {
	b, readable := t.Bound, true
	if b == nil {
		return nil
	}
	parse := func(text string) value.Value {
		v := value.Stored(t.Columns[b.Column].Type, text)
		readable = readable && v.Err() == nil
		return v
	}
	for _, text := range b.Values {
		v := parse(text)
		spans = append(spans, access.Span{Low: v, High: v})
	}
	if len(spans) == 0 {
		spans = []access.Span{{ExcludeHigh: !b.IncludeHigh}}
		if b.Low != "" {
			spans[0].Low = parse(b.Low)
		}
		if b.High != "" {
			spans[0].High = parse(b.High)
		}
	}
	if !readable {
		return nil
	}
	slices.SortFunc(spans, compareSpans)
	return spans
}

// compareSpans orders spans that share at most an end. An open one is NULL, which follows every value.
func compareSpans(a, b access.Span) int {
	low := value.Compare(a.Low, b.Low)
	if a.Low.IsNull() || b.Low.IsNull() {
		low = -low
	}
	return cmp.Or(low, value.Compare(a.High, b.High))
}

// precedes reports whether all values of a are less than all of b.
func precedes(a, b *access.Span) bool {
	if a.High.IsNull() || b.Low.IsNull() {
		return false
	}
	c := value.Compare(a.High, b.Low)
	return c < 0 || c == 0 && (a.ExcludeHigh || b.ExcludeLow)
}

// part is a leaf, and those of a request's ranges that it may have rows in.
type part struct {
	*leaf
	ranges []access.Range
	// next follows the last of those in the request.
	next int
}

// prune lists the leaves that may have rows in some ranges.
func (t *Table) prune(ranges []access.Range) (parts []part) {
	places := make([]int32, len(t.leaves)) // in parts, from 1
	for i := range ranges {
		t.root.each(&ranges[i], func(l *leaf) {
			if !l.queried {
				return
			}
			if places[l.number] == 0 {
				parts = append(parts, part{leaf: l})
				places[l.number] = int32(len(parts))
			}
			parts[places[l.number]-1].add(ranges, i)
		})
	}
	return parts
}

// add gives the part one of a request's ranges. It copies none for as long as it has them all.
func (p *part) add(ranges []access.Range, i int) {
	switch {
	case p.next > i:
	case len(p.ranges) == i:
		p.ranges = ranges[: i+1 : i+1]
	default:
		p.ranges = append(p.ranges, ranges[i])
	}
	p.next = i + 1
}

// each visits the leaves that may have rows in a range, some of them more than once.
func (at *level) each(r *access.Range, visit func(*leaf)) {
	if at.leaf != nil {
		visit(at.leaf)
		return
	}
	for _, child := range at.unbounded {
		child.each(r, visit)
	}
	for _, s := range at.sharesOf(r) {
		s.child.each(r, visit)
	}
}

func (at *level) sharesOf(r *access.Range) []share {
	wanted := r.Span
	switch v, pinned := r.Pinned(at.column); {
	case pinned && v.IsNull():
		return nil
	case pinned:
		wanted = &access.Span{Low: v, High: v}
	case wanted == nil || wanted.Column != at.column:
		return at.bounded
	}
	shares := at.bounded[sort.Search(len(at.bounded), func(i int) bool { return !precedes(&at.bounded[i].Span, wanted) }):]
	return shares[:sort.Search(len(shares), func(i int) bool { return precedes(wanted, &shares[i].Span) })]
}
