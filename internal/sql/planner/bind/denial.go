package bind

import (
	"errors"
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL checks privileges on the finished plan. So it reports every other error first, and asks
// for none on what it has dropped by then.

// denial is the first privilege that a part of a statement lacks. That of a call comes after any other.
type denial struct {
	err error
	// outer is that of the part around this one.
	outer *denial
	// waived is set in a part that takes no privileges.
	waived bool
}

// deniedCall is the error for a call of the application's function without EXECUTE. Such a call is bound
// to its error and never to its body, so a part that has no other denial holds nothing forbidden.
type deniedCall struct{ error }

func (e deniedCall) Unwrap() error { return e.error }

func onlyCalls(err error) bool { return errors.As(err, &deniedCall{}) }

func denied(kind, name string) error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for %s %s", kind, name)
}

func (d *denial) add(err error) {
	if err != nil && (d.err == nil || onlyCalls(d.err) && !onlyCalls(err)) {
		d.err = err
	}
}

func (d *denial) require(granted bool, kind, name string) {
	if !granted {
		d.add(denied(kind, name))
	}
}

// standing is the error for which this part will be either denied or dropped, or nil.
func (d *denial) standing() error {
	var all denial
	for ; d != nil; d = d.outer {
		all.add(d.err)
	}
	return all.err
}

func (b *Binder) require(granted bool, kind, name string) { b.denial.require(granted, kind, name) }

// denyCall stands in for a function that the user may not execute.
func (s *scope) denyCall(f *catalog.Function, args []operand) (*query, operand) {
	err := denied("function", f.Name)
	name := fmt.Sprintf("%s %s.%s", sqlerr.InsufficientPrivilege, f.Schema, f.Name)
	failing := logical.RaiseWith(name, func([]value.Value) error { return err }, logical.Each(args, func(o operand) expr { return o.expr })...)
	s.denial.add(deniedCall{err})
	return s.failingCall(f, args, failing)
}

// failingCall has a function's declared result, and fails if that is computed.
func (s *scope) failingCall(f *catalog.Function, args []operand, failing expr) (*query, operand) {
	declared := &scope{Binder: s.Binder, context: context{routine: newRoutine(f, args)}}
	s.late++
	if !f.ReturnsSet {
		return nil, declared.result().as(failing)
	}
	q := &query{columns: declared.resultColumns(), composite: declared.routine.returnsRows(), rowType: f.ResultRow}
	rows := &logical.Compute{Input: logical.Filter(&logical.Select{}, failing)}
	for _, c := range q.columns {
		v := &logical.Var{Name: c.name}
		rows.Defs, c.expr = append(rows.Defs, logical.Def{Var: v, Expr: logical.Null}), v
	}
	q.Rel = rows
	return q, operand{}
}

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

// callsApart is apart for the denial of calls. Any other counts at once: what it forbids has been bound,
// and may have left a set function or a constant outside the part.
func (b *Binder) callsApart(bind func()) error {
	err := b.apart(bind)
	if err == nil || onlyCalls(err) {
		return err
	}
	b.denial.add(err)
	return nil
}

// demand checks the privileges of a column that is computed.
func (c *column) demand() {
	if c.onUse != nil {
		c.onUse()
	}
}
