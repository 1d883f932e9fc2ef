package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// doubt says how an earlier release may have changed the meaning of stored text, or is empty.
// sound checks whether another text could have been the definition.
func (r *review) doubt(t *catalog.Table, f form, text string, sound func(string) error) string {
	if text == "" {
		return ""
	}
	tree, err := f.read(text)
	switch {
	case err != nil: // No statement can use it.
		return ""
	case mayHaveLostParentheses(f, text, tree, sound):
		return "may have lost parentheses in it"
	case r.hasOverloadedCall(tree):
		return "may have let a later function take the place of one that it calls"
	case (t != nil && holds[*pg.SubLink](tree) || holds[*pg.RangeVar](tree)) && (r.hasCapturingAlias(tree) || holdsMergingJoin(tree) || r.hasOpenName(t, tree)):
		return "may have let a migration change what a name in it stands for"
	}
	return ""
}

func holds[T proto.Message](tree *pg.Node) (found bool) {
	Walk(tree, func(m proto.Message) bool {
		_, is := m.(T)
		found = found || is
		return !found
	})
	return found
}

// These bound the time that one definition takes. One with more groupings, or a longer run of tokens, counts as doubtful.
const maxGroupings, maxRun = 2000, 600

// mayHaveLostParentheses reports whether one more pair of parentheses makes another sound
// definition, which the deparser alone does not write faithfully. Earlier releases stored its text unchecked.
func mayHaveLostParentheses(f form, text string, tree *pg.Node, sound func(string) error) bool {
	stored := essence(tree)
	others, complete := groupings(text)
	return !complete || slices.ContainsFunc(others, func(other string) bool {
		meant, err := f.read(other)
		if err != nil || proto.Equal(essence(meant), stored) {
			return false
		}
		if !f.query {
			meant = selectOf(meant)
		}
		written, _ := deparse(meant) // No text parses to it then.
		return !parsesTo(written, meant) && unlessUnsupported(sound(other)) == nil
	})
}

// groupings gives the text with a pair of parentheses around each part that by itself is an expression of several tokens.
func groupings(text string) (all []string, complete bool) {
	scanned, _ := pg.Scan(text) // It has been parsed.
	tokens := scanned.GetTokens()
	word := func(i int) string {
		if i < 0 || i >= len(tokens) {
			return ""
		}
		return text[tokens[i].Start:tokens[i].End]
	}
	for first := range tokens {
		for last, depth := first, 0; word(first-1) != "." && last < len(tokens); last++ {
			if len(all) > maxGroupings || last-first > maxRun {
				return nil, false
			}
			switch word(last) {
			case "(", "[":
				depth++
			case ")", "]":
				depth--
			}
			if depth < 0 || depth == 0 && word(last) == "," {
				break
			}
			if depth > 0 || word(last+1) == "." {
				continue
			}
			start, end := tokens[first].Start, tokens[last].End
			if part, err := parse.Expression(text[start:end]); err == nil && part.GetColumnRef() == nil && last > first {
				all = append(all, text[:start]+"("+text[start:end]+")"+text[end:])
			}
		}
	}
	return all, true
}

// candidates counts the users' functions that a call could mean.
func (r *review) candidates(call *pg.FuncCall) (count int) {
	for _, f := range r.cat.Functions {
		fits := len(call.Args) == len(f.Args) || len(call.Args) < len(f.Args) && f.Args[len(call.Args)].Default != ""
		if nameOf(&f.Object) == dottedName(call.Funcname) && fits && !isBuiltIn(f) {
			count++
		}
	}
	return count
}

func (r *review) hasOverloadedCall(tree *pg.Node) bool {
	return slices.ContainsFunc(calls(tree), func(call *pg.FuncCall) bool {
		count := r.candidates(call)
		return count > 1 || count == 1 && len(call.Funcname) == 1 && builtin.Implements(lastWord(call.Funcname))
	})
}

// namesObjects reports whether a tree names a relation, or a function that is not built in.
func (r *review) namesObjects(tree *pg.Node) bool {
	return holds[*pg.RangeVar](tree) || slices.ContainsFunc(calls(tree), func(call *pg.FuncCall) bool { return r.candidates(call) > 0 })
}

// hasCapturingAlias reports whether an alias or a WITH query has a relation's name, as after that was renamed to it.
func (r *review) hasCapturingAlias(tree *pg.Node) (found bool) {
	taken := func(name string) bool {
		return find(r.cat.Tables, func(t *catalog.Table) bool { return t.Name == name }) != nil ||
			find(r.cat.Views, func(v *catalog.View) bool { return v.Name == name }) != nil
	}
	Walk(tree, func(m proto.Message) bool {
		switch n := m.(type) {
		case *pg.Alias:
			found = found || taken(n.Aliasname)
		case *pg.CommonTableExpr:
			found = found || taken(n.Ctename)
		}
		return !found
	})
	return found
}

// holdsMergingJoin finds a join around which earlier releases left all names open. 0.2.0 may have
// qualified those since, by their new meaning, and written a natural join with USING or ON true.
func holdsMergingJoin(tree *pg.Node) (found bool) {
	Walk(tree, func(m proto.Message) bool {
		if join, ok := m.(*pg.JoinExpr); ok {
			lateral := join.Rarg.GetRangeSubselect().GetLateral() || join.Rarg.GetRangeFunction().GetLateral()
			found = found || join.IsNatural || len(join.UsingClause) > 0 || join.Alias != nil || join.Quals.GetAConst() != nil && !lateral
		}
		return !found
	})
	return found
}

// hasOpenName reports whether a later column could have been taken for a name, or into a star.
func (r *review) hasOpenName(t *catalog.Table, tree *pg.Node) (found bool) {
	Walk(tree, func(m proto.Message) bool { // The binder spells stars out.
		if target, ok := m.(*pg.ResTarget); ok {
			found = found || slices.Contains(words(target.Val.GetColumnRef().GetFields()), "")
		}
		return !found
	})
	b := binder{change: r.change, onName: func(ref *pg.ColumnRef, s *scope) {
		for found = found || len(ref.Fields) == 1; s != nil; s = s.outer {
			found = found || len(named(s.fields, "")) > 0 // Beside unknown columns it was left open, and 0.2.0 may have qualified it since.
		}
	}}
	b.bind(t, proto.CloneOf(tree))
	return found
}
