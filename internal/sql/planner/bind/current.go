package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// ownWrites finds the scans that see what their statement has written so far: those within a volatile function.
type ownWrites struct {
	inVolatile bool
	scans      []*logical.Scan
}

// entering notes that a body is bound, which PostgreSQL runs by itself. That lasts until leave is called.
func (o *ownWrites) entering(f *catalog.Function) (leave func()) {
	outer := o.inVolatile
	o.inVolatile = outer || f.Volatility == "volatile"
	return func() { o.inVolatile = outer }
}

// onceIfClosed binds a query. If that reads no outer row, PostgreSQL computes it once, and its calls with it.
func (b *Binder) onceIfClosed(bind func() *query) *query {
	before := len(b.own.scans)
	q := bind()
	if !b.own.inVolatile && len(b.own.scans) > before {
		whole := logical.Each(q.columns, func(c *column) expr { return &logical.Subquery{Rel: q.Rel, Result: c.expr} })
		if len(b.reuse(1, append(whole, &logical.Subquery{Rel: q.Rel})...).Reads) == 0 {
			b.own.scans = b.own.scans[:before]
		}
	}
	return q
}

// markCurrent marks those of the scans whose table is written, and reports whether there are any.
func (o *ownWrites) markCurrent(steps []*logical.Step) (marked bool) {
	for _, scan := range o.scans {
		scan.Current = slices.ContainsFunc(steps, func(step *logical.Step) bool {
			return step.Action != plan.Keep && step.Action != plan.Lock && step.Table.ID == scan.Table.ID
		})
		marked = marked || scan.Current
	}
	return marked
}
