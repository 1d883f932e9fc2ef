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

// alteredSupports names the types and casts that rest on an altered function.
func alteredSupports(cat *catalog.Catalog, supports []support) (names []string) {
	altered := map[uint32]bool{}
	for _, s := range cat.Signatures {
		altered[s.ID] = s.Altered
	}
	for _, s := range supports {
		if altered[s.Function] {
			names = append(names, s.Name)
		}
	}
	return names
}

// holdsEditedType gives a test of whether a column may have values of such a type inside, whose text in the log is then not to be trusted.
func holdsEditedType(cat *catalog.Catalog) func(*catalog.Column) bool {
	edited, holders := false, map[string]bool{}
	for _, t := range cat.Types {
		own := slices.Contains(cat.Edited, t.Name)
		if edited = edited || own; own || t.Kind != "b" {
			holders[t.Name] = true
		}
	}
	return func(c *catalog.Column) bool {
		name := c.Type.Name[strings.LastIndexByte(c.Type.Name, '.')+1:]
		return edited && (c.Type.Composite || holders[string(c.Type.Base)] || holders[strings.TrimPrefix(name, "_")])
	}
}
