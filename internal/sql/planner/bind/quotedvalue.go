package bind

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/parse"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The text of an EXECUTE often holds values that are not known while planning, quoted by %L or quote_literal. Those cannot
// change its structure. So it is parsed with a marker for each, and the marker is bound as a literal that is read later.
// An integer after LIMIT or OFFSET needs no quotes.

// markedText is such a text.
type markedText struct {
	*Binder
	// prefix starts each marker. A quote follows, so that one which was put between quotes by hand is no literal.
	prefix string
	// joined computes the text with its markers.
	joined expr
	values map[string]operand
	// quotings has what each marker of a quoted value stands for.
	quotings []quoting
	// mayVanish has the values that leave no text if they are NULL.
	mayVanish []expr
}

// quoting is a value that a text quotes. Equal ones share a marker, as PostgreSQL would see equal literals.
type quoting struct {
	value expr
	typ   value.Type
	// cast is set if the value is cast to text, and not printed. The two differ for a boolean.
	cast   bool
	marker string
}

// withMarkers gives the statement and its values, or nil unless each stands as a literal of its own.
func (in *interpreter) withMarkers(computed expr) (*pg.Node, *markedText) {
	m, other := &markedText{Binder: in.Binder, prefix: "quoted_value"}, &markedText{Binder: in.Binder, prefix: "other_value"}
	text, otherText := m.text(computed), other.text(computed)
	// The second text shows that the schema and the subscriber wrote nothing that looks like a marker.
	if text == "" || strings.Contains(otherText, m.prefix) || len(text) > parse.MaxBytes {
		return nil, nil
	}
	in.budget.Spend(2 * len(text))
	node, err := logical.Catch(func() *pg.Node { return in.statement(text) })
	otherNode, otherErr := logical.Catch(func() *pg.Node { return in.statement(otherText) })
	if err != nil || otherErr != nil || m.count(otherNode) > 0 || m.count(node) != strings.Count(text, m.prefix) {
		return nil, nil
	}
	in.reuse(2, computed)
	in.checks = append(in.checks, logical.If(&plan.IsNull{Value: computed}, logical.Raise(errNullText), logical.Null))
	for _, e := range m.mayVanish {
		in.checks = append(in.checks, logical.If(&plan.IsNull{Value: e}, logical.Raise(errVanished), logical.Null))
	}
	for _, e := range m.afterTypeNames(node) {
		in.checks = append(in.checks, logical.If(&plan.IsNull{Value: e}, logical.Raise(errNullAfterType), logical.Null))
	}
	return node, m
}

// afterTypeNames gives the values that stand as in date '2024-01-01', where the word NULL is not read as a value.
func (m *markedText) afterTypeNames(statement *pg.Node) (found []expr) {
	walk(statement, func(node proto.Message) {
		cast, _ := node.(*pg.TypeCast)
		quoted := m.values[cast.GetArg().GetAConst().GetSval().GetSval()].expr
		if quoted != nil && cast.GetLocation() < 0 { // Only :: and CAST have a place in the text.
			found = append(found, quoted)
		}
	})
	return found
}

var errNullAfterType = sqlerr.Unsupported("EXECUTE of a text with a NULL value right after a type's name")

var errVanished = sqlerr.Unsupported("EXECUTE of a text from which a NULL value has dropped out")

var (
	bareBound = regexp.MustCompile(`(?i)(\b(?:limit|offset)\s+)(\w+_value)'(\d+#)`)
	// runsOn matches a literal that would join the word before it if it were NULL, or began with E.
	runsOn = regexp.MustCompile(`[^\s(,=<>|\[+\-*/~@?%]'\w+_value''`)
)

// text is empty if it is not known even with markers.
func (m *markedText) text(computed expr) string {
	m.values, m.quotings = map[string]operand{}, nil
	m.joined = m.mark(computed)
	text, err := m.fold(m.joined)
	if err != nil || runsOn.MatchString(text.Str()) {
		return ""
	}
	return bareBound.ReplaceAllString(text.Str(), "$1'$2''$3'")
}

// count gives the number of literals in a statement that are markers.
func (m *markedText) count(statement *pg.Node) (found int) {
	walk(statement, func(node proto.Message) {
		if literal, ok := node.(*pg.A_Const); ok && m.values[literal.GetSval().GetSval()].expr != nil {
			found++
		}
	})
	return found
}

// mark puts a marker in place of each value in a text that is joined together.
func (m *markedText) mark(e expr) expr {
	c, isCall := e.(*plan.Call)
	if !isCall || m.isKnown(e) {
		return e
	}
	switch name := c.Func.Name; {
	case name == "quote_literal" || name == "quote_nullable":
		m.mayVanish = append(m.mayVanish, e)
		return textConstant("'" + strings.ReplaceAll(m.quoted(e, quoting{value: c.Args[0], typ: c.Func.Args[0], cast: c.Func.Args[0] != textType}), "'", "''") + "'")
	case name == "cast" && isInteger(c.Func.Args[0]) && c.Func.Result == textType:
		return m.integer(c.Args[0], c.Func.Args[0])
	case name != "||" && name != "concat" && name != "concat_ws" && name != "format" || c.Func.Result != textType:
		return e
	}
	args := slices.Clone(c.Args)
	for i, arg := range c.Args {
		switch {
		case m.isKnown(arg):
		case c.Func.Name == "format" && i > 0 && m.formatQuotes(c, i):
			alone := slices.Repeat([]expr{logical.Null}, len(args))
			alone[0], alone[i] = textConstant(fmt.Sprintf("%%%d$L", i)), arg
			args[i] = textConstant(m.quoted(call(c.Func, alone...), quoting{value: arg, typ: c.Func.Args[i]}))
		case isInteger(c.Func.Args[i]):
			args[i] = m.integer(arg, c.Func.Args[i])
		case c.Func.Name != "format" || i > 0: // A value inside a template could hold a %.
			args[i] = m.mark(arg)
		}
	}
	return call(c.Func, args...)
}

func (m *markedText) isKnown(e expr) bool {
	sum := m.reuse(1, e)
	_, isClosed := closed(e)
	return isClosed && !sum.Input
}

// formatQuotes reports whether a call of format takes an argument by %L.
func (m *markedText) formatQuotes(c *plan.Call, index int) bool {
	probe := slices.Repeat([]expr{textConstant("x")}, len(c.Args))
	probe[0], probe[index] = c.Args[0], textConstant(m.prefix+"'")
	text, _ := m.fold(call(c.Func, probe...))
	return strings.Contains(text.Str(), "'"+m.prefix+"'''")
}

// quoted gives the marker for an expression whose value is a literal in SQL.
func (m *markedText) quoted(literal expr, q quoting) string {
	for _, known := range m.quotings {
		if known.typ == q.typ && known.cast == q.cast && m.budget.Equal(known.value, q.value) && !logical.Summarize(q.value).Volatile {
			return known.marker
		}
	}
	q.marker = fmt.Sprint(m.prefix, "'", len(m.values))
	m.values[q.marker], m.quotings = operand{expr: call(builtin.Unquote, literal), typ: unknownType}, append(m.quotings, q)
	return q.marker
}

// errMayBeEqual stands for what depends on whether a quoted value equals another literal.
var errMayBeEqual = sqlerr.Unsupported("EXECUTE of a text whose GROUP BY, DISTINCT or ORDER BY depends on whether two of its values are equal,")

// markedQuery binds a statement that may have markers. An error that equal values might spare it must reach no handler.
func (in *interpreter) markedQuery(statement *pg.Node) *query {
	if in.routine.quoted == nil {
		return in.bodyQuery(statement)
	}
	q, err := logical.Catch(func() *query { return in.bodyQuery(statement) })
	if err != nil && slices.Contains([]sqlerr.Code{groupingError, invalidColumnReference, ambiguousColumn}, sqlerr.From(err).Code) {
		err = errMayBeEqual
	}
	return logical.Must(q, err)
}

// isMarker reports whether a node of the statement at hand stands for a quoted value.
func (s *scope) isMarker(node *pg.Node) bool {
	return s.routine != nil && s.routine.quoted[node.GetAConst().GetSval().GetSval()].expr != nil
}

func (m *markedText) integer(e expr, t value.Type) expr {
	marker := fmt.Sprint(m.prefix, "'", len(m.values), "#")
	m.values[marker], m.mayVanish = operand{expr: e, typ: t}, append(m.mayVanish, e)
	return textConstant(marker)
}

func isInteger(t value.Type) bool {
	return t == int4Type || t == int8Type || t == value.Of(value.BaseInt2)
}

// lateLiteral is a check that comes before a statement. If it converts a marker's value, of is that value.
type lateLiteral struct {
	operand
	of expr
}

// noteLateLiteral keeps the conversion of such a value. PostgreSQL makes it before the statement reads any row.
func (b *Binder) noteLateLiteral(literal, converted operand) {
	if c, isCall := literal.expr.(*plan.Call); isCall && c.Func == builtin.Unquote && literal.typ == unknownType {
		b.lateLiterals = append(b.lateLiterals, lateLiteral{converted, literal.expr})
	}
}
