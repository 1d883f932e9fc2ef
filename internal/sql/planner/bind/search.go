package bind

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file finds what text search, trigrams, unaccent and JSON paths depend on in a database.

// readSearch completes a style in those aspects.
func (b *Binder) readSearch(s *value.Style, aspects value.Aspects) {
	if aspects&value.Words != 0 && b.catalog.Release != 0 {
		b.readWords(s)
	}
	if aspects&value.SearchConfigurations != 0 && b.catalog.Release != 0 {
		s.OtherSimple, s.OtherEnglish = b.catalog.StandardSearch("simple") == "", b.catalog.StandardSearch("english") == ""
		s.UnreadEnglish = b.catalog.HasUnverifiedWords("english")
	}
	if aspects&value.DefaultSearch != 0 {
		text, known := b.lookUp("default_text_search_config")
		if text != modelled["default_text_search_config"] {
			s.SearchConfiguration = text
		}
		if !known || text == "" {
			s.Unknown |= value.DefaultSearch
		}
	}
	if aspects&value.PathPatterns != 0 { // like_regex follows the database's own collation.
		s.PatternLetters = string(collation.PatternLettersOf(collation.Versioned(b.catalog.Collation, b.catalog)))
	}
	if aspects&value.Thresholds != 0 {
		b.readThresholds(s)
	}
}

// readWords follows the database's LC_CTYPE, whichever provider it has. Only the case follows that provider, from release 18.
func (b *Binder) readWords(s *value.Style) {
	ctype := catalog.Collation{Provider: "libc", Locale: b.catalog.CType}
	folding := ctype
	if s.Since(18) {
		folding = b.catalog.Collation
	}
	if _, err := collation.LettersOf(folding); err != nil || ctype.Locale == "" {
		s.Unknown |= value.Words
	}
	s.WordCase = collation.FoldingOf(collation.Versioned(folding, b.catalog))
	if collation.FoldingOf(ctype) == value.ASCIIFolding {
		s.Alphabet = value.ASCIIAlphabet
	} else if b.catalog.Glibc == "none" {
		s.Alphabet = value.UnknownAlphabet
	}
}

var plainFraction = regexp.MustCompile(`^(0|0?\.\d+|1(\.0*)?)$`)

func (b *Binder) readThresholds(s *value.Style) {
	thresholds := builtin.DefaultThresholds
	for i, name := range builtin.ThresholdSettings {
		if text, known := b.lookUp(name); !known || text != "" && !plainFraction.MatchString(text) {
			s.Unknown |= value.Thresholds
		} else if text != "" {
			thresholds[i], _ = strconv.ParseFloat(text, 64) // The pattern has checked it.
		}
	}
	if thresholds != builtin.DefaultThresholds {
		s.Thresholds = &thresholds
	}
}

// unaccentSchema gives where the dictionary of that name is, if it is as the extension made it.
func (b *Binder) unaccentSchema() string {
	schema := b.catalog.StandardSearch("unaccent")
	refuseIf(schema == "" && b.catalog.Release != 0, "unaccent, with a dictionary that was altered, moved or shares its name with another,")
	if b.catalog.HasUnverifiedWords("unaccent") {
		logical.Fail(builtin.UnreadWords("unaccent", "unaccent.rules"))
	}
	return schema
}

// dictionary reads a constant as a regdictionary if it names that one. Any other is left to be refused.
func (s *scope) dictionary(o operand, to value.Type) operand {
	written, isConstant := logical.Constant(o.expr)
	if to != builtin.RegDictionary || !isConstant || o.typ != unknownType && o.typ != textType {
		return o
	}
	given, named := strings.CutSuffix(written.Str(), ".unaccent")
	if written.Str() == "unaccent" {
		given, named = "", true
	}
	if named && (s.catalog.Release == 0 || slices.Contains(s.existingSchemas(given), s.unaccentSchema())) {
		return operand{expr: &plan.Const{Value: value.Text("unaccent")}, typ: to}
	}
	return o
}

// withoutDictionary gives unaccent's other argument. It refuses a call with any dictionary but that one.
func (b *Binder) withoutDictionary(args []operand) []operand {
	name, isConstant := logical.Constant(args[0].expr)
	refuseIf(len(args) > 1 && (!isConstant || name.IsNull()), "unaccent with a computed dictionary")
	b.unaccentSchema()
	return args[len(args)-1:]
}

// matchingTexts joins the operator @@ with the calls that make its vector, if those start from texts. That is
// so for a generated column too, before release 18.
func matchingTexts(o operand) operand {
	match, ok := o.expr.(*plan.Call)
	if !ok || match.Func.Name != "@@" {
		return o
	}
	if at := slices.Index(match.Func.Args, value.Of(value.BaseTSVector)); at >= 0 {
		if recipe, args, ok := recipeOf(match.Args[at]); ok {
			return o.as(call(recipe.Match(), append(args, match.Args[1-at])...))
		}
	}
	return o
}

func recipeOf(vector expr) (recipe builtin.Recipe, args []expr, ok bool) {
	made, ok := vector.(*plan.Call)
	if !ok || !made.Func.MakesVectors() {
		return recipe, nil, false
	}
	recipe.Func = made.Func
	for i, arg := range made.Args {
		part, inner := builtin.Recipe{}, []expr{arg}
		if made.Func.Args[i].Base == value.BaseTSVector {
			if part, inner, ok = recipeOf(arg); !ok {
				return recipe, nil, false
			}
		}
		recipe.Parts, args = append(recipe.Parts, part), append(args, inner...)
	}
	return recipe, args, true
}
