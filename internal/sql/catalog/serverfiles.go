package catalog

import (
	"cmp"
	"slices"
)

// ServerFiles narrows a doubt of everyone to those whose answer the server's own files could change.
// A value that would only make a query fail does not count.
type ServerFiles struct {
	// Settings is for the configuration, and Zones for the rules of time zones.
	Settings bool `json:"settings,omitempty"`
	Zones    bool `json:"zones,omitempty"`
	// Namesakes goes with Settings. It lists the names that another search path could give to another relation.
	// Planning cannot tell those, since a plan outlasts a new table that is not on its path.
	Namesakes []string `json:"namesakes,omitempty"`
	// Readers narrows some of those to the roles that may read more than one such relation. It is safe to ignore, as earlier releases do.
	Readers map[string][]string `json:"readers,omitempty"`
}

// DoubtOfServerSettings gives all whose answer another configuration of the server could change.
func DoubtOfServerSettings(of *Catalog) *Doubt {
	files := &ServerFiles{Settings: true}
	files.Namesakes, files.Readers = relationNamesakes(of)
	return &Doubt{Reason: ReasonSettings, Everyone: true, Only: files}
}

// DoubtOfZones gives all whose answer other rules of time zones could change.
func DoubtOfZones() *Doubt {
	return &Doubt{Reason: ReasonSettings, Everyone: true, Only: &ServerFiles{Zones: true}}
}

// joinServerFiles keeps a doubt of everyone narrow only if neither is whole.
func joinServerFiles(a, b *Doubt) *ServerFiles {
	switch {
	case a.Everyone && a.Only == nil, b.Everyone && b.Only == nil:
		return nil
	case a.Only == nil || b.Only == nil:
		return cmp.Or(a.Only, b.Only)
	}
	return &ServerFiles{
		Settings: a.Only.Settings || b.Only.Settings, Zones: a.Only.Zones || b.Only.Zones,
		Namesakes: union(a.Only.Namesakes, b.Only.Namesakes), Readers: joinReaders(a.Only, b.Only),
	}
}

// touchesAsOneOfAll reports whether Everyone counts for some reads.
func (d *Doubt) touchesAsOneOfAll(r *Reads) bool {
	switch {
	case !d.Everyone || d.Only == nil:
		return d.Everyone
	case d.Only.Zones && r.zones, d.Only.Settings && r.serverSetting:
		return true
	case !d.Only.Settings:
		return false
	}
	for name, readers := range r.onServersPath {
		if d.mayLeadElsewhere(name, readers) {
			return true
		}
	}
	return false
}

// NoteServerSetting records that another value in the server's configuration could give another answer.
func (c *Catalog) NoteServerSetting() {
	if c.reads != nil {
		c.reads.serverSetting = true
	}
}

// NoteZones records that other rules of time zones could give another answer.
func (c *Catalog) NoteZones() {
	if c.reads != nil {
		c.reads.zones = true
	}
}

// NoteServersPath records that a relation is looked for along a search path that the server's configuration may set.
// reader is the role that must be allowed to read it. It is empty for a use that takes no privilege, as of its row type.
func (c *Catalog) NoteServersPath(name, reader string) {
	if c.reads != nil && !slices.Contains(c.reads.onServersPath[name], reader) {
		c.reads.onServersPath[name] = append(c.reads.onServersPath[name], reader)
	}
}

// FunctionSchemas lists the schemas in which a routine of this name is described. Only NoteServerSetting may depend on that.
func (c *Catalog) FunctionSchemas(name string) []string {
	c.consultNamesakes(name)
	return union(schemasWith(c.Functions, name, (*Function).Place), schemasWith(c.Signatures, name, (*Signature).Place))
}

// TypeSchemas lists the schemas in which a type of this name is described. Only NoteServerSetting may depend on that.
func (c *Catalog) TypeSchemas(name string) []string {
	c.consultNamesakes(name)
	return union(
		slices.Concat(schemasWith(c.Tables, name, (*Table).Place), schemasWith(c.Views, name, (*View).Place)),
		slices.Concat(
			schemasWith(c.Enums, name, func(e *Enum) Place { return Place{e.Schema, e.Name} }),
			schemasWith(c.Domains, name, func(d *Domain) Place { return Place{d.Schema, d.Name} }),
			schemasWith(c.Types, name, func(t *Type) Place { return Place{t.Schema, t.Name} })))
}

// CollationSchemas lists the schemas in which a collation of this name is described.
func (c *Catalog) CollationSchemas(name string) []string {
	c.consult(name)
	return schemasWith(c.Collations, name, func(n *NamedCollation) Place { return Place{n.Schema, n.Name} })
}

func schemasWith[T any](items []*T, name string, placeOf func(*T) Place) (schemas []string) {
	for _, item := range items {
		if place := placeOf(item); place.Name == name {
			schemas = append(schemas, place.Schema)
		}
	}
	return schemas
}
