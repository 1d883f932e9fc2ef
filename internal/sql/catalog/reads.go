package catalog

import (
	"iter"
	"slices"
)

// Reads holds every name and role that was looked up in a catalog, found or not. Whatever was worked
// out from those look-ups is the same under any catalog that differs only by other names and roles.
type Reads struct {
	names, roles set
	// places has the look-ups of relations, and without a schema the names that were searched for along a path.
	// objects has those of functions and types, each also without its schema. unplaced has the names that were looked up as anything else.
	places, objects map[Place]bool
	unplaced        set
	// namesakes has the names that were looked for in all schemas, only to decide serverSetting.
	namesakes set
	// columns has the names that were looked up as columns of any relation, and wholeRows the tables of which all columns count.
	columns, wholeRows set
	// anyName is set after a look-up that an object of any name could have answered.
	anyName bool
	// anyRole is the same for roles.
	anyRole bool
	// These are what the server's own files bear on. See ServerFiles.
	serverSetting, zones bool
	// onServersPath has, by a relation's name, the roles that read it. The empty one is for a use that takes no privilege.
	onServersPath map[string][]string
}

type set map[string]bool

func setOf(names []string) set {
	s := make(set, len(names))
	for _, name := range names {
		s[name] = true
	}
	return s
}

// common costs as much as the smaller set.
func (s set) common(other set) iter.Seq[string] {
	if len(s) > len(other) {
		s, other = other, s
	}
	return func(yield func(string) bool) {
		for name := range s {
			if other[name] && !yield(name) {
				return
			}
		}
	}
}

func (s set) meets(other set) bool {
	for range s.common(other) {
		return true
	}
	return false
}

// Recording gives a view of the catalog, for one goroutine, whose methods add their look-ups to reads.
func (c *Catalog) Recording() (view *Catalog, reads *Reads) {
	recording := *c
	recording.reads = &Reads{
		names: set{}, roles: set{Public: true}, places: map[Place]bool{}, objects: map[Place]bool{},
		unplaced: set{}, namesakes: set{}, columns: set{}, wholeRows: set{}, onServersPath: map[string][]string{},
	}
	return &recording, recording.reads
}

// MeetsEdited runs some planning, and gives a name in Edited that it looked up, if there is one.
func (c *Catalog) MeetsEdited(plan func(*Catalog)) string {
	view, reads := c, c.reads
	if reads == nil && len(c.Edited) > 0 {
		view, reads = c.Recording()
	}
	plan(view)
	for _, name := range c.Edited {
		if reads.names[name] {
			return name
		}
	}
	return ""
}

// consult records a look-up by a name without its schema. Each method that reads a field with names
// calls it, or one of those below, and a test checks that.
func (c *Catalog) consult(name string) {
	if c.reads != nil {
		c.reads.names[name], c.reads.unplaced[name] = true, true
	}
}

// consultObject records the look-up of a function or a type.
func (c *Catalog) consultObject(schema, name string) {
	if c.reads != nil {
		c.reads.names[name], c.reads.objects[Place{schema, name}], c.reads.objects[Place{"", name}] = true, true, true
	}
}

// consultNamesakes records a search of all schemas that can only lead to NoteServerSetting.
func (c *Catalog) consultNamesakes(name string) {
	if c.reads != nil {
		c.reads.names[name], c.reads.namesakes[name] = true, true
	}
}

// consultExtensions records a look-up among their routines. Those differ by bare name.
func (c *Catalog) consultExtensions(name string) {
	if c.reads != nil {
		c.reads.names[name] = true
	}
}

func (c *Catalog) consultRelation(schema, name string) {
	if c.reads != nil {
		c.reads.names[name], c.reads.places[Place{schema, name}] = true, true
	}
}

// NoteSearch records that a relation is looked for along a search path. A schema that is missing from that may have had one.
func (c *Catalog) NoteSearch(name string) { c.consultRelation("", name) }

// NoteColumn records that a name is looked for among columns.
func (c *Catalog) NoteColumn(name string) {
	if c.reads != nil {
		c.reads.columns[name] = true
	}
}

// NoteOneColumn records that any one of some columns will do, as for a grant. It costs nothing if one has been noted already.
func (c *Catalog) NoteOneColumn(names []string) {
	if c.reads != nil && !slices.ContainsFunc(names, func(name string) bool { return c.reads.columns[name] }) {
		c.NoteColumn(names[0])
	}
}

// NoteWholeRow records that any column of a table could matter.
func (c *Catalog) NoteWholeRow(table string) {
	if c.reads != nil {
		c.reads.wholeRows[table] = true
	}
}

// consultQualified records a look-up by "schema.name", where either part may hold dots.
func (c *Catalog) consultQualified(qualified string) {
	for i := range len(qualified) {
		if qualified[i] == '.' {
			c.consultObject(qualified[:i], qualified[i+1:])
		}
	}
}

// consultRowType records a use of all fields of the table, view or composite type "schema.name".
func (c *Catalog) consultRowType(qualified string) {
	for i := range len(qualified) {
		if qualified[i] == '.' {
			c.consultRelation(qualified[:i], qualified[i+1:])
			c.NoteWholeRow(qualified[i+1:])
		}
	}
}

func (c *Catalog) consultRole(role string) {
	if c.reads != nil {
		c.reads.roles[role] = true
	}
}

func (c *Catalog) consultAnyName() {
	if c.reads != nil {
		c.reads.anyName = true
	}
}

func (c *Catalog) consultAnyRole() {
	if c.reads != nil {
		c.reads.anyRole = true
	}
}

// hasObject reports whether something other than a relation was looked up at a place, or at any if that has no schema.
func (r *Reads) hasObject(place Place) bool {
	return r.unplaced[place.Name] || r.objects[place] || r.namesakes[place.Name] && !r.serverSetting
}

func (r *Reads) meetsRoles(roles set) bool {
	return roles.meets(r.roles) || r.anyRole && len(roles) > 0
}
