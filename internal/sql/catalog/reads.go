package catalog

// Reads holds every name and role that was looked up in a catalog, found or not. Whatever was worked
// out from those look-ups is the same under any catalog that differs only by other names and roles.
type Reads struct {
	names, roles set
	// anyName is set after a look-up that an object of any name could have answered.
	anyName bool
}

type set map[string]bool

func setOf(names []string) set {
	s := make(set, len(names))
	for _, name := range names {
		s[name] = true
	}
	return s
}

func (s set) meets(other set) bool {
	if len(s) > len(other) {
		s, other = other, s
	}
	for name := range s {
		if other[name] {
			return true
		}
	}
	return false
}

// Recording gives a view of the catalog, for one goroutine, whose methods add their look-ups to reads.
func (c *Catalog) Recording() (view *Catalog, reads *Reads) {
	recording := *c
	recording.reads = &Reads{names: set{}, roles: set{Public: true}}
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
		c.reads.names[name] = true
	}
}

// consultQualified records a look-up by "schema.name", where either part may hold dots.
func (c *Catalog) consultQualified(qualified string) {
	for i := range len(qualified) {
		if qualified[i] == '.' {
			c.consult(qualified[i+1:])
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
