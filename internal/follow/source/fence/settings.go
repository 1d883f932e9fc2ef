package fence

import (
	"maps"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Describing the settings searches every policy and view for their names, and every column for types that print by them.
// Most migrations cannot change what that finds.

func (f *finding) onlyRelationsChanged() bool {
	for kind := range f.changes {
		if !slices.Contains([]string{kindRelation, kindDetail, kindOther, kindPublication}, kind) {
			return false
		}
	}
	return !f.allMoved && !f.reloaded && len(f.before.Stamp.Unread) == 0
}

// bearsOnSettings reports whether the settings must be described again after onlyRelationsChanged.
func (f *finding) bearsOnSettings(after *catalog.Catalog) bool {
	oldTexts, oldTypes := sourcesOfSettings(f.before)
	texts, types := sourcesOfSettings(after)
	return len(after.Stamp.Unread) > 0 || !maps.Equal(oldTexts, texts) || !maps.Equal(oldTypes, types) ||
		mentions(slices.Concat(f.changes[kindRelation], f.affected))(asJSON(slices.Collect(maps.Keys(types))))
}

// sourcesOfSettings gives the definitions that may have a constant with a dot, and the opaque types of columns.
func sourcesOfSettings(cat *catalog.Catalog) (definitions, types map[string]bool) {
	definitions, types = map[string]bool{}, map[string]bool{}
	addDefinition := func(text string) {
		if first, last := strings.IndexByte(text, '\''), strings.LastIndexByte(text, '\''); first < last && strings.Contains(text[first:last], ".") {
			definitions[text] = true
		}
	}
	addTypes := func(columns []*catalog.Column) {
		for _, c := range columns {
			if c.Type.Base == value.BaseOpaque && !c.Dropped {
				types[c.Type.Name] = true
			}
		}
	}
	for _, table := range cat.Tables {
		addTypes(table.Columns)
		for _, policy := range table.Policies {
			addDefinition(policy.Using)
		}
	}
	for _, view := range cat.Views {
		addTypes(view.Columns)
		addDefinition(view.Query)
	}
	return definitions, types
}
