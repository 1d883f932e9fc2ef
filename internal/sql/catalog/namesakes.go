package catalog

import "slices"

// Another search path could give a relation's name to its namesake. That gives other rows only to a role that may read both,
// and fails for anyone else. So Supabase's auth.users does not count against public.users.

// relationNamesakes gives a ServerFiles' Namesakes and Readers.
func relationNamesakes(of *Catalog) (names []string, readers map[string][]string) {
	grantees := granteesOfRelations(of)
	readers = map[string][]string{}
	var roles []*Authority
	for name, relations := range grantees {
		if len(relations) < 2 {
			continue
		}
		if roles == nil {
			roles = authorities(of)
		}
		names, readers[name] = append(names, name), readersOfSeveral(relations, roles)
	}
	slices.Sort(names)
	return names, readers
}

// granteesOfRelations gives, by name, the roles that have a grant to read any column of each relation.
func granteesOfRelations(of *Catalog) map[string][][]string {
	all := make(map[string][][]string, len(of.Tables))
	add := func(o *Object, columns []*Column) {
		grants := slices.Clone(o.Grants)
		for _, column := range columns {
			grants = append(grants, column.Grants...)
		}
		var grantees []string
		for _, g := range grants {
			if g.Privilege == "SELECT" {
				grantees = append(grantees, g.Role)
			}
		}
		all[o.Name] = append(all[o.Name], grantees)
	}
	for _, table := range of.Tables {
		if table.ID != BacklogID {
			add(&table.Object, table.Columns)
		}
	}
	for _, view := range of.Views {
		add(&view.Object, view.Columns)
	}
	for _, relation := range of.Relations { // Its grants are not described.
		all[relation.Name] = append(all[relation.Name], []string{Public})
	}
	return all
}

// authorities gives that of each role, and of Public.
func authorities(of *Catalog) []*Authority {
	byName := make(map[string]*Role, len(of.Roles))
	for _, role := range of.Roles {
		byName[role.Name] = role
	}
	find := func(name string) *Role { return byName[name] }
	all := []*Authority{authorityOf(Public, find)}
	for _, role := range of.Roles {
		all = append(all, authorityOf(role.Name, find))
	}
	return all
}

// readersOfSeveral takes the grantees of each of some relations.
func readersOfSeveral(relations [][]string, roles []*Authority) []string {
	granted := map[string][]int{}
	for i, grantees := range relations {
		for _, role := range grantees {
			if own := granted[role]; len(own) < 2 && !slices.Contains(own, i) { // Two are enough to tell.
				granted[role] = append(own, i)
			}
		}
	}
	readers := []string{}
	for _, a := range roles {
		var readable []int
		for role := range a.inherited {
			readable = append(readable, granted[role]...)
		}
		if a.Superuser || len(readable) > 0 && slices.Min(readable) != slices.Max(readable) {
			readers = append(readers, a.Name)
		}
	}
	return readers
}

// joinReaders keeps a name narrow only if neither has it for all roles.
func joinReaders(a, b *ServerFiles) map[string][]string {
	joined := map[string][]string{}
	for _, name := range union(a.Namesakes, b.Namesakes) {
		if !a.concernsAll(name) && !b.concernsAll(name) {
			joined[name] = union(a.Readers[name], b.Readers[name])
		}
	}
	return joined
}

func (f *ServerFiles) hasNamesake(name string) bool {
	_, has := slices.BinarySearch(f.Namesakes, name)
	return has
}

func (f *ServerFiles) concernsAll(name string) bool {
	_, narrow := f.Readers[name]
	return !narrow && f.hasNamesake(name)
}

// mayLeadElsewhere reports whether another search path may have given a name to another relation that one of its readers could use.
func (d *Doubt) mayLeadElsewhere(name string, readers []string) bool {
	parts, doubted := d.Parts[name], slices.Contains(d.Names, name)
	if !d.Only.hasNamesake(name) { // One may have come and gone.
		return doubted && (len(parts) == 0 || slices.ContainsFunc(parts, func(p Part) bool { return p == Part{Schema: p.Schema} }))
	}
	// What is in doubt may have had other grants.
	return doubted || slices.Contains(readers, "") || d.Only.concernsAll(name) ||
		slices.ContainsFunc(d.Only.Readers[name], func(role string) bool { return role == Public || slices.Contains(readers, role) })
}
