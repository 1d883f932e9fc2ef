package plan

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Format gives an expression's canonical text, with args in place of its Args unless args is nil.
// Expressions with equal text mean the same.
func Format(e Expr, args []value.Value) string {
	p := printer{args: args, exact: true}
	p.expr(e)
	return string(p.text)
}

// NameTag starts a part of a function's name that only tells it from its namesakes. People are not shown that.
const NameTag = "\x00"

// Described is an expression of another package. Format shows it like a call.
type Described interface {
	Describe() (name string, operands []Expr)
}

// printer writes expressions and nodes, either exactly or for people to read.
type printer struct {
	text  []byte
	args  []value.Value
	exact bool
	// volatile is set once a volatile call has been printed, and vouched once such a scan has.
	volatile, vouched bool
	// These serve people only.
	within   *Scan      // names the columns
	scans    []*Scan    // in the order in which they were printed
	subplans []*Subplan // in the order in which they were mentioned
	clocked  bool       // whether a Clock was printed
}

// print writes strings as they are, and anything else in its own form.
func (p *printer) print(parts ...any) {
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			p.text = append(p.text, part...)
		case int:
			p.text = strconv.AppendInt(p.text, int64(part), 10)
		case Operator:
			p.text = append(p.text, part.String()...)
		case Expr:
			p.expr(part)
		case []Expr:
			p.list(part, ", ")
		case Apply:
			p.apply(part)
		default:
			p.text = fmt.Append(p.text, part)
		}
	}
}

func (p *printer) list(exprs []Expr, separator string) {
	for i, e := range exprs {
		if i > 0 {
			p.print(separator)
		}
		p.expr(e)
	}
}

func (p *printer) expr(e Expr) {
	switch e := e.(type) {
	case *Const:
		p.value(e.Value)
	case *Column:
		p.column(e.Index)
	case *Arg:
		if p.args != nil {
			p.value(p.args[e.Index])
		} else {
			p.print("@", e.Index)
		}
	case *Param:
		p.print("$", e.Index+1)
	case *Local:
		p.print("local", e.Depth)
	case *Now:
		p.print("now()")
	case *Setting:
		p.print("current_setting(", e.Name, ", ", e.Optional, ")")
	case *Call:
		p.function(e.Func)
		p.volatile = p.volatile || e.Func.Volatile
		p.print("(", e.Args, ")")
	case *Coalesce:
		p.print("coalesce(", e.Terms, ")")
	case *Subquery:
		p.when(e.Exists, "exists ")
		p.apply(e.Apply)
	default:
		p.print("(")
		p.operation(e)
		p.print(")")
	}
}

func (p *printer) operation(e Expr) {
	switch e := e.(type) {
	case *Compare:
		p.print(e.Left, " ", e.Op, " ", e.Right)
	case *In:
		p.print(e.Value, " in (", e.List, ")")
	case *And:
		p.when(len(e.Terms) < 2, "and ")
		p.list(e.Terms, " and ")
	case *Or:
		p.list(e.Terms, " or ")
	case *Not:
		p.print("not ", e.Value)
	case *TrueOrFails:
		p.print(e.Value, " or fails")
	case *Deferred:
		p.print(e.Value, " or its error")
	case *IsNull:
		p.print(e.Value, " is null")
	case *Let:
		p.print("let ", e.Value, " in ")
		p.when(e.Loop != nil, e.Loop, " ")
		p.expr(e.Body)
	case *Caught:
		p.print("error of ", e.Value)
	case *Case:
		for i, condition := range e.Conditions {
			p.print("when ", condition, " then ", e.Results[i], " ")
		}
		p.print("else ", e.Else)
	case *Quantified:
		p.print(e.Value, " ", e.Op)
		if e.Func != nil {
			p.function(e.Func)
		}
		p.when(e.All, " all ")
		p.when(!e.All, " any ")
		p.expr(e.Array)
	case Described:
		name, operands := e.Describe()
		p.print(name, "(", operands, ")")
	default:
		panic(fmt.Sprintf("plan: %T is not an expression of a finished plan", e))
	}
}

func (p *printer) when(condition bool, parts ...any) {
	if condition {
		p.print(parts...)
	}
}

func (p *printer) column(index int) {
	if p.within != nil {
		p.print(p.within.ColumnName(index))
	} else {
		p.print("#", index)
	}
}

func (p *printer) value(v value.Value) {
	switch {
	case v.IsNull():
		p.print("null")
	case v.Kind() == value.KindBool:
		p.print(v.IsTrue())
	case v.Kind() == value.KindInt:
		p.text = strconv.AppendInt(p.text, v.Int(), 10)
	case p.exact || v.Err() != nil:
		p.text = strconv.AppendQuote(p.text, string(value.NewRow(v)))
	default:
		p.print("'", string(value.AppendText(nil, v)), "'")
	}
}

func (p *printer) function(f *builtin.Func) {
	p.overload(f.Name, f.Args)
	p.types([]value.Type{f.Result})
}

func (p *printer) overload(name string, args []value.Type) {
	if p.exact {
		p.text = strconv.AppendQuote(p.text, name)
	} else {
		name, _, _ = strings.Cut(name, NameTag)
		p.print(name)
	}
	p.types(args)
}

func (p *printer) types(types []value.Type) {
	if !p.exact {
		return
	}
	p.print("<")
	for _, t := range types {
		p.text = strconv.AppendBool(append(p.text, t.Base...), t.Array)
		p.text = strconv.AppendQuote(strconv.AppendInt(p.text, int64(t.Mod), 10), t.Name)
	}
	p.print(">")
}

func (p *printer) apply(a Apply) {
	p.volatile, p.vouched = p.volatile || a.Plan.Volatile, p.vouched || a.Plan.Vouched
	if p.exact {
		p.text = fmt.Appendf(p.text, "plan %x", a.Plan.Fingerprint)
	} else {
		p.print("plan ", p.number(a.Plan))
	}
	p.print("(", a.Args, ")")
}

func (p *printer) number(sub *Subplan) int {
	for i, seen := range p.subplans {
		if seen.Fingerprint == sub.Fingerprint {
			return i
		}
	}
	p.subplans = append(p.subplans, sub)
	return len(p.subplans) - 1
}
