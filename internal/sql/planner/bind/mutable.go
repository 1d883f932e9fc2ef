package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL lets an index or a generated column have only what is immutable. It goes by what each
// function is declared to be, once it has folded constants and put the bodies of simple SQL functions in
// place of their calls. The binder follows that only in part, so it counts as mutable all that may be.

// Mutability is what PostgreSQL takes an expression for.
type Mutability int

// The verdicts, from best to worst.
const (
	Immutable Mutability = iota
	// MaybeMutable depends on how far PostgreSQL simplifies the expression.
	MaybeMutable
	Mutable
)

// judgement is the state of a binder that is asked for a Mutability.
type judgement struct {
	judging bool
	// doubted is set if what counts as mutable may not be so to PostgreSQL.
	doubted bool
	// awaited is the result of the call that is being applied, once all that bears on its mutability has been noted.
	awaited *operand
}

// Mutability judges an expression over a table's row, which need not be one that can be run.
func (b *Binder) Mutability(table *catalog.Table, sql string) Mutability {
	b.judging = true
	_, err := logical.Catch(func() logical.Expr {
		e, _ := b.Scalar(table, sql, value.Type{})
		return e
	})
	switch {
	case b.mutable && !b.doubted:
		return Mutable
	case b.mutable || err != nil:
		return MaybeMutable
	}
	return Immutable
}

// restoreMutable is deferred over text that PostgreSQL does not look into.
func (b *Binder) restoreMutable(before bool) { b.mutable = before }

func (b *Binder) noteMaybeMutable() { b.mutable, b.doubted = true, true }

// doubtIf notes a constant that may let PostgreSQL drop more of the expression than the binder does.
func (b *Binder) doubtIf(folds func() bool) { b.doubted = b.doubted || b.judging && folds() }

// hasMutableText reports whether a type's function for text, "in" or "out", may not be immutable.
func (b *Binder) hasMutableText(t value.Type, way string) bool {
	b.doubted = b.doubted || t.Base == value.BaseOpaque
	return t.Array || value.BoundsOf(t.Base) != "" || t.Base == value.BaseOpaque || len(b.rules.Mutable[string(t.Base)+"_"+way]) > 0
}

// judged is byKind, but a value of the right type takes the place of a call that is not supported, so that the rest is judged too.
func (s *scope) judged(node *pg.Node) operand {
	if !s.judging {
		return s.byKind(node)
	}
	s.awaited = nil
	o, err := logical.Catch(func() operand { return s.byKind(node) })
	awaited := s.awaited
	s.awaited = nil
	isOneCall := node.GetFuncCall() != nil || node.GetTypeCast() != nil ||
		node.GetAExpr().GetKind() == pg.A_Expr_Kind_AEXPR_OP && node.GetAExpr().GetLexpr().GetRowExpr() == nil
	switch {
	case err == nil:
		s.doubted = s.doubted || node.GetAIndirection().GetArg().GetRowExpr() != nil
	case awaited == nil || !isOneCall || sqlerr.From(err).Code != sqlerr.FeatureNotSupported:
		logical.Fail(err)
	default:
		o = *awaited
	}
	if _, isVar := o.expr.(*logical.Var); isVar && isOneCall { // It must not pass for a column, which costs nothing to repeat.
		s.names++
		o.expr = &plan.Coalesce{Terms: []expr{o.expr}}
	}
	return o
}

func (b *Binder) await(t value.Type, domain string) {
	if b.judging {
		b.awaited = &operand{expr: &logical.Var{}, typ: t, domain: domain}
	}
}

// awaitBuiltIn takes the types of a call's parameters and result. The arguments' casts count, though the call may be refused ahead of them.
func (s *scope) awaitBuiltIn(args []operand, types []resolve.Type) {
	if !s.judging {
		return
	}
	for i, arg := range args {
		if given := s.typeOf(arg); given != resolve.Unknown && s.rules.Base(given) != s.rules.Base(types[i]) && types[i] != resolve.Any {
			s.convertImplicitly(arg, s.held(types[i], args...), types[i])
		}
	}
	s.await(s.held(types[len(args)], args...), "")
}

// judgeExpansion is for the bound body of a SQL function whose uses were counted. PostgreSQL goes by the
// function's own label unless it expands the call, and then drops the arguments that the body does not read.
func (s *scope) judgeExpansion() {
	r := s.routine
	unread := slices.ContainsFunc(r.variables, func(c *column) bool { return r.uses[c] == 0 })
	repeatsWork := slices.ContainsFunc(r.variables, func(c *column) bool {
		_, isColumn := c.expr.(*logical.Var)
		return r.uses[c] > 1 && !isColumn && !c.isKnown()
	})
	switch {
	case !s.selectsExpression():
		s.mutable = true
	case repeatsWork || r.Strict && (unread || r.lax):
		s.noteMaybeMutable()
	case unread:
		s.doubted = true
	}
}
