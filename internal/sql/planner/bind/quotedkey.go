package bind

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// PostgreSQL looks for the keys of grouping sets once the values are in the text of an EXECUTE. So a quoted value that equals
// another literal can make an expression a key, and NULL in a total, where the plan computes it. The plan fails for just such values.

func (g *grouping) checkQuotedKeys() {
	if len(g.sets) == 1 || g.routine == nil || g.routine.quoted == nil {
		return
	}
	check := g.phraseCheck()
	for _, p := range g.calls.phrases {
		check.compareWithKeys(p)
	}
}

// compareWithKeys takes p and its parts. One can become a key only if it has that key's type and columns, and does not hold the key itself.
func (k phraseCheck) compareWithKeys(p *phrase) {
	if p.node == nil || p.aggregate || p.level != k.calls {
		return
	}
	for _, key := range k.keyPhrases {
		k.budget.Spend(1)
		if key.node == nil || key.named() != nil || key.typ.Base != p.typ.Base || !slices.EqualFunc(k.reads(key), k.reads(p), k.budget.Equal) {
			continue
		}
		if !p.has(func(part *phrase) bool { return part.aggregate || k.isWrittenLike(part, key) }) {
			k.failIfEqual(k.literalsIn(p.node), k.literalsIn(key.node))
			k.failIfEqual(k.literalsIn(key.node), k.literalsIn(p.node))
		}
	}
	if !k.isWrittenAsKey(p) {
		for _, part := range p.parts {
			k.compareWithKeys(part)
		}
	}
}

func (k phraseCheck) isWrittenLike(a, b *phrase) bool {
	return a.node != nil && k.form(a.node, true) == k.form(b.node, true)
}

// literalsIn gives each as a text of unknown type, as it could have been quoted.
func (s *scope) literalsIn(tree *pg.Node) (found []expr) {
	s.walk(tree, func(node proto.Message) {
		literal, ok := node.(*pg.A_Const)
		if !ok {
			return
		}
		text := literal.GetSval().GetSval() + literal.GetFval().GetFval() + literal.GetBsval().GetBsval()
		switch {
		case s.routine.quoted[text].typ == unknownType:
			found = append(found, s.routine.quoted[text].expr)
		case literal.GetIsnull():
			found = append(found, logical.Null)
		case literal.GetIval() != nil:
			found = append(found, textConstant(strconv.Itoa(int(literal.GetIval().GetIval()))))
		case literal.GetBoolval() != nil:
			found = append(found, textConstant(strconv.FormatBool(literal.GetBoolval().GetBoolval())))
		default:
			found = append(found, textConstant(text))
		}
	})
	return found
}

// failIfEqual compares each quoted value among some literals with the others, as a text and as each type that it is read as.
func (s *scope) failIfEqual(literals, others []expr) {
	differs := func(a, b expr) {
		s.reuse(1, a, b)
		check := logical.If(call(isDistinct, a, b), logical.Null, logical.Raise(errMayBeEqual))
		s.lateLiterals = append(s.lateLiterals, lateLiteral{operand: operand{expr: check}})
	}
	conversions := slices.DeleteFunc(slices.Clone(s.lateLiterals), func(late lateLiteral) bool { return late.of == nil || late.typ == textType })
	for _, quoted := range literals {
		if _, isPlain := logical.Constant(quoted); isPlain {
			continue
		}
		for _, other := range others {
			if s.budget.Spend(1 + len(conversions)); other == quoted {
				continue
			}
			differs(quoted, other)
			for _, late := range conversions {
				if late.of == quoted {
					for _, read := range s.readings(other, late.typ, conversions) {
						differs(s.outputText(late.operand), s.outputText(read))
					}
				}
			}
		}
	}
}

// readings gives a literal's value in a type, if it can be that. A quoted one has only the types that the statement gives it.
func (s *scope) readings(literal expr, t value.Type, conversions []lateLiteral) (found []operand) {
	if _, isPlain := literal.(*plan.Const); isPlain {
		if read, err := logical.Catch(func() operand { return s.coerce(operand{expr: literal, typ: unknownType}, t, builtin.Explicit) }); err == nil {
			found = append(found, read)
		}
	}
	for _, late := range conversions {
		if late.of == literal && late.typ.Base == t.Base {
			found = append(found, late.operand)
		}
	}
	return found
}
