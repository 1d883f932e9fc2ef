package fence

import (
	"bytes"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// PostgreSQL locks the tables that a definition names in order to print it, and a look does not wait for that.

// lockedText is what fanlight.printed gives in place of a definition that it would have to wait for.
const lockedText = "(locked, Fanlight will read it later)"

func isLocked(text []byte) bool { return bytes.Contains(text, []byte(lockedText)) }

// keepDefinitions fills in from the last catalog what could not be printed, where a look would not have printed it again
// for its own sake: it only came with a table's indexes, or with all the other functions.
func (s scope) keepDefinitions(cat, old *catalog.Catalog) {
	tables := tablesByID(old)
	for _, table := range cat.Tables {
		if was := tables[table.ID]; was != nil && s.samePolicies[table.ID] && isLocked(asJSON(table.Policies)) && !s.mentionsChange(asJSON(was.Policies)) {
			table.Policies = was.Policies
		}
	}
	for _, f := range cat.Functions {
		if f.Body != lockedText || s.mentionsChange == nil {
			continue
		}
		if was := old.Function(catalog.Reference{Schema: f.Schema, Name: f.Name, ID: f.ID}); was != nil && !s.mentionsChange(asJSON(was)) {
			f.Body = was.Body
		}
	}
}

// unread names the objects whose descriptions are incomplete.
func unread(cat *catalog.Catalog) []string {
	return slices.Concat(bareNames(relationsWhere(cat, isLocked)), namesWhere(cat.Functions, func(f *catalog.Function) string { return f.Name }, isLocked),
		namesWhere(cat.Domains, func(d *catalog.Domain) string { return d.Name }, isLocked))
}

func unreadDoubt(stamp *catalog.Stamp) *catalog.Doubt { return namesDoubt(stamp.Unread) }
