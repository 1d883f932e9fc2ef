package bind

import (
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
)

// markSecrets marks the columns in a row of t that the statement's own role may not read, whoever reads them for it.
func (b *Binder) markSecrets(t *catalog.Table, row []*logical.Var) {
	user := b.authority(b.options.Role)
	if user.May("SELECT", &t.Object) {
		return
	}
	for i, c := range t.Columns {
		if !c.Dropped && !user.MayColumn("SELECT", &t.Object, c) {
			row[i].Secret = true
		}
	}
}

// disclose notes which columns of a view or a function the reader may read, if that is the statement's own role.
func (s *scope) disclose(q *query, readable func(column int) bool) {
	if s.reader.Name != s.options.Role {
		return
	}
	var shown []expr
	for i, c := range q.columns {
		if readable(i) && c.expr != nil {
			shown = append(shown, c.expr)
		}
	}
	s.disclosed = append(s.disclosed, logical.Disclose(q.Rel, shown)...)
}
