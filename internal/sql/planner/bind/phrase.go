package bind

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// phrase is an expression as it is written, with what it was bound to. Its parts include what binding
// has since dropped, such as b in `b OR true`.
type phrase struct {
	operand
	node  *pg.Node
	parts []*phrase
	// level is that of the query in which it stands.
	level *calls
	text  phraseText
	// aggregate marks the call of one, and aggregated its arguments.
	aggregate, aggregated bool
	// function is the application's function that it calls.
	function *catalog.Function
	// casts has the values that it converts, each with the type that it gets.
	casts []operand
	// A phrase without a node reads a column, or the whole row of a relation. The columns of that are its parts.
	column *column
	row    *entry
}

// phraseText tells the text of a statement from that of the views, policies and bodies which are bound amid it.
type phraseText struct {
	routine *routine
	stored  bool
	depth   int
}

func (s *scope) text() phraseText { return phraseText{s.routine, s.stored, len(s.nesting)} }

// phrased binds an expression, and keeps it as a part of the one around it, and of the query that computes it from groups.
func (s *scope) phrased(node *pg.Node, bind func() operand) operand {
	p, around := &phrase{node: node, level: s.calls, text: s.text()}, s.phrase
	defer func() { s.phrase = around }()
	s.phrase = p
	p.operand = bind()
	s.phrase = around
	s.keepPhrase(p)
	return p.operand
}

func (s *scope) keepPhrase(p *phrase) {
	around := s.openPhrase()
	if around != nil {
		around.parts = append(around.parts, p)
	}
	if s.calls != nil && (around == nil || around.level != s.calls) {
		s.calls.latest = p
		if s.clause == "" {
			s.calls.phrases = append(s.calls.phrases, p)
		}
	}
}

// openPhrase is the expression of this text that is being bound, or nil.
func (s *scope) openPhrase() *phrase {
	if s.phrase == nil || s.phrase.text != s.text() {
		return nil
	}
	return s.phrase
}

// named gives the column or the row that p is just the name of, or nil.
func (p *phrase) named() *phrase {
	if p.node == nil {
		return p
	} else if p.node.GetColumnRef() != nil && len(p.parts) == 1 && p.parts[0].expr == p.expr && p.function == nil {
		return p.parts[0]
	}
	return nil
}

func reading(c *column) *phrase { return &phrase{operand: c.operand, column: c} }

func (s *scope) noteColumn(c *column) *phrase {
	p := reading(c)
	s.keepPhrase(p)
	return p
}

func (s *scope) noteRow(e *entry, row operand) {
	s.keepPhrase(&phrase{operand: row, row: e, parts: logical.Each(e.columns, reading)})
}

// fieldOf takes a field of o, which is x in (x).name or name(x). If that is a relation's row, only the one column is read.
func (s *scope) fieldOf(o operand, name string) operand {
	field, p := fieldNamed(o, name), s.openPhrase()
	if p == nil || len(p.parts) != 1 {
		return field
	}
	row := p.parts[0].named()
	if row == nil || row.row == nil || row.expr != o.expr || p.function != nil {
		return field
	}
	i := slices.Index(o.shape, findColumn(o.shape, name))
	p.parts[0] = row.parts[i]
	if row.row.nullable { // The column is NULL wherever the row is.
		return field.as(row.parts[i].expr)
	}
	return field
}

func (s *scope) forgetParts() {
	if p := s.openPhrase(); p != nil {
		p.parts = nil
	}
}

func (b *Binder) noteCoercion(o operand, to value.Type) {
	if b.phrase != nil && o.typ != unknownType && (o.typ != to || o.domain != "") {
		b.phrase.casts = append(b.phrase.casts, operand{expr: o.expr, typ: to})
	}
}

func (s *scope) noteFunction(f *catalog.Function) {
	if p := s.openPhrase(); p != nil {
		p.function = f
	}
}

// noteAggregate follows the binding of an aggregate, whose arguments are the parts past the first few.
func (s *scope) noteAggregate(direct int) {
	if p := s.openPhrase(); p != nil {
		p.aggregate = true
		for _, part := range p.parts[min(direct, len(p.parts)):] {
			part.aggregated = true
		}
	}
}

// unphrased binds an expression only to learn its type, so it need not be grouped.
func (s *scope) unphrased(node *pg.Node) operand {
	if s.calls != nil {
		defer func(before []*phrase) { s.calls.phrases = before }(s.calls.phrases)
	}
	if around := s.openPhrase(); around != nil {
		defer func(before []*phrase) { around.parts = before }(around.parts)
	}
	return s.item(node).operand
}
