package bind

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// PostgreSQL checks privileges on the finished plan. So it reports every other error first, and asks
// for none on what it has dropped by then.

// denial is the first privilege that a part of a statement lacks.
type denial struct {
	err error
	// outer is that of the part around this one.
	outer *denial
	// waived is set in a part that takes no privileges.
	waived bool
}

func (d *denial) add(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *denial) require(granted bool, kind, name string) {
	if !granted {
		d.add(sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for %s %s", kind, name))
	}
}

// standing is the error for which this part will be either denied or dropped, or nil.
func (d *denial) standing() error {
	if d == nil {
		return nil
	}
	return cmp.Or(d.err, d.outer.standing())
}

func (b *Binder) require(granted bool, kind, name string) { b.denial.require(granted, kind, name) }

// masked hides a value that is not granted from the binder. Otherwise GROUP BY, which compares
// expressions before any privilege is checked, would confirm a guess of it.
func (b *Binder) masked(granted bool, o operand) operand {
	if _, isVar := o.expr.(*logical.Var); !granted && !isVar && !b.denial.waived {
		o.expr = logical.After([]expr{logical.Null}, o.expr)
	}
	return o
}

// apart binds a part that may be dropped, and gives its denial. The caller adds that if it keeps the part.
func (b *Binder) apart(bind func()) error {
	own := &denial{outer: b.denial, waived: b.denial.waived}
	b.denial = own
	defer func() { b.denial = own.outer }()
	bind()
	return own.err
}

// prunable binds a subquery in FROM, whose columns need their privileges only if they are read.
func (s *scope) prunable(stmt *pg.SelectStmt) *query {
	if len(stmt.GetDistinctClause())+len(stmt.GetLockingClause()) == 0 {
		s.pruned[stmt] = true
	}
	return s.query(stmt)
}

// prunableItem is item for the select list of such a subquery.
func (s *scope) prunableItem(node *pg.Node, name string) (c *column) {
	calls := func() int { return len(s.calls.aggregates) + s.calls.windowCount() }
	before := calls()
	switch err := s.apart(func() { c = s.item(node, name) }); {
	case err == nil:
	case c.volatile || c.expands || calls() > before || len(s.steps) > 0:
		s.denial.add(err)
	default:
		c.expr, c.onUse = logical.Raise(err), func() { s.denial.add(err) }
	}
	return c
}

// demand checks the privileges of a column that is computed.
func (c *column) demand() {
	if c.onUse != nil {
		c.onUse()
	}
}
