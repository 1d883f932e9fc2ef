package catalog

import "slices"

// Authority is what one role may do, with all that it inherits.
type Authority struct {
	Role
	inherited map[string]bool
	// Doubted, if set, is the role or one that it inherits from, and has MayNotInherit.
	Doubted *Role
}

// Authority resolves a role's memberships. A role that does not exist has only what Public has.
func (c *Catalog) Authority(role string) *Authority { return authorityOf(role, c.Role) }

func authorityOf(role string, find func(name string) *Role) *Authority {
	a := &Authority{Role: Role{Name: role}, inherited: map[string]bool{Public: true}}
	if r := find(role); r != nil {
		a.Role = *r
	}
	for pending := []string{role}; len(pending) > 0; pending = pending[1:] {
		if name := pending[0]; !a.inherited[name] {
			a.inherited[name] = true
			if r := find(name); r != nil {
				pending = append(pending, r.Inherits...)
				if len(r.MayNotInherit) > 0 && !a.Superuser {
					a.Doubted = r
				}
			}
		}
	}
	return a
}

// Has reports whether the role has the privileges of another.
func (a *Authority) Has(role string) bool { return a.Superuser || a.inherited[role] }

// May reports whether the role has a privilege on an object. An owner has only those that are
// listed, because it can revoke its own.
func (a *Authority) May(privilege string, o *Object) bool {
	return a.Superuser || a.granted(privilege, o.Grants)
}

// MayColumn reports whether the role has a privilege on a column of a table or view.
func (a *Authority) MayColumn(privilege string, o *Object, c *Column) bool {
	return a.May(privilege, o) || a.granted(privilege, c.Grants)
}

func (a *Authority) granted(privilege string, grants []Grant) bool {
	return slices.ContainsFunc(grants, func(g Grant) bool { return g.Privilege == privilege && a.inherited[g.Role] })
}

// Bypasses reports whether the role sees every row of a table, whatever its policies.
func (a *Authority) Bypasses(t *Table) bool {
	return !t.RowSecurity || a.Superuser || a.BypassRLS || a.Has(t.Owner) && !t.ForceRowSecurity
}

// Policies lists the policies of a table that apply to the role for a command.
func (a *Authority) Policies(t *Table, command string) []*Policy {
	var found []*Policy
	for _, p := range t.Policies {
		if (p.Command == "ALL" || p.Command == command) && slices.ContainsFunc(p.Roles, a.Has) {
			found = append(found, p)
		}
	}
	return found
}
