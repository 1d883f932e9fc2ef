package match

import "slices"

// bucket holds several routes with equal values.
type bucket struct {
	// plain has those without a span. The serial of each is its place.
	plain []*Route
	// trees has the others, by the column that they span. There is nearly always at most one.
	trees []tree
}

type tree struct {
	root           *Route
	column, routes int
}

func (b *bucket) len() int {
	n := len(b.plain)
	for _, t := range b.trees {
		n += t.routes
	}
	return n
}

func (b *bucket) treeOf(column int) int {
	return slices.IndexFunc(b.trees, func(t tree) bool { return t.column == column })
}

func (b *bucket) add(r *Route) {
	column := r.spanColumn()
	if column == noSpan {
		r.serial, b.plain = uint64(len(b.plain)), append(b.plain, r)
		return
	}
	i := b.treeOf(column)
	if i < 0 {
		i, b.trees = len(b.trees), append(b.trees, tree{column: column})
	}
	t := &b.trees[i]
	t.root, t.routes = insert(t.root, r), t.routes+1
}

func (b *bucket) remove(r *Route) {
	if column := r.spanColumn(); column != noSpan {
		i := b.treeOf(column)
		t := &b.trees[i]
		if t.root, t.routes = remove(t.root, r), t.routes-1; t.routes == 0 {
			b.trees = slices.Delete(b.trees, i, i+1)
		}
		return
	}
	last := len(b.plain) - 1
	b.plain[r.serial], b.plain[last].serial = b.plain[last], r.serial
	if b.plain = slices.Delete(b.plain, last, last+1); cap(b.plain) > 4*last+fewRoutes {
		b.plain = slices.Clone(b.plain)
	}
}
