package fence

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// An extension's type reads, prints and converts its values by functions that no query names. If one of those has been
// altered, the type or the cast counts as an edited built-in one does.

// support is a row of sql/supports.sql.
type support struct {
	Function uint32
	Name     string
}

// noteAlteredSupports adds to a catalog's Edited the types and casts that rest on an altered function.
func noteAlteredSupports(cat *catalog.Catalog, supports []support) {
	for _, f := range cat.Signatures {
		for _, s := range supports {
			if !f.Altered || f.ID != s.Function {
				continue
			}
			cat.Edited = distinct(append(cat.Edited, s.Name))
			if from, to, isCast := strings.Cut(s.Name, "::"); isCast {
				calls := catalog.Reference{Schema: f.Schema, Name: f.Name, ID: f.ID}
				cat.Casts = append(cat.Casts, &catalog.Cast{Name: from, Target: to, Context: "a", Method: "f", Calls: calls})
			}
		}
	}
}

// holdsEditedType gives a test of whether a column may have values of such a type inside, whose text in the log is then not to be trusted.
func holdsEditedType(cat *catalog.Catalog) func(*catalog.Column) bool {
	edited, holders := false, map[string]bool{}
	for _, t := range cat.Types {
		own := slices.Contains(cat.Edited, t.Name)
		edited = edited || own
		if own || t.Kind != "b" {
			holders[t.Name] = true
		}
	}
	return func(c *catalog.Column) bool {
		name := c.Type.Name[strings.LastIndexByte(c.Type.Name, '.')+1:]
		return edited && (c.Type.Composite || holders[string(c.Type.Base)] || holders[strings.TrimPrefix(name, "_")])
	}
}
