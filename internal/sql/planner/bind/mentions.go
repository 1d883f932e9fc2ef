package bind

import "github.com/fanlight/fanlight/internal/sql/planner/logical"

// Binding drops what cannot matter, as b in `b OR true`, before a query is grouped. PostgreSQL wants such a
// column grouped all the same. So a query notes the columns that it names outside its aggregates.
type mentions struct {
	// grouped are those in the text of GROUP BY, and computed those in what is computed from the groups.
	grouped, computed []expr
}

func (s *scope) mention(c *column) {
	switch {
	case s.calls == nil:
	case s.clause == "":
		s.calls.mentions.computed = append(s.calls.mentions.computed, c.expr)
	case s.clause == "GROUP BY":
		s.calls.mentions.grouped = append(s.calls.mentions.grouped, c.expr)
	}
}

func (s *scope) mentioned() []expr {
	if s.calls == nil {
		return nil
	}
	return s.calls.mentions.computed
}

// checkMentions fails for a column that no key has any part in.
func (g *grouping) checkMentions(keys []*column) {
	keyed := g.calls.mentions.grouped
	for _, c := range keys {
		keyed = append(keyed, c.mentions...)
	}
	for _, key := range g.keys {
		keyed = append(keyed, key.Expr)
	}
	allowed := logical.Set{}
	for v := range g.reuse(1, keyed...).Reads {
		allowed[v] = true
	}
	for _, e := range g.calls.mentions.computed {
		if v, _ := e.(*logical.Var); g.own[v] && !allowed[v] {
			g.requireDetermined(v)
			allowed[v] = true
		}
	}
}
