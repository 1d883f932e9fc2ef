package catalog

import "slices"

// Link is a way in which one role has another, by its name in pg_has_role.
type Link string

// The links.
const (
	Member Link = "member"
	Usage  Link = "usage"
	Set    Link = "set"
)

// LogsIn reports whether the role has LOGIN.
func (r *Role) LogsIn() bool { return r.Login || r.Account.Login }

// OwnsDatabase reports whether the role itself does.
func (r *Role) OwnsDatabase() bool { return slices.Contains(r.linked(Member), "pg_database_owner") }

// linked lists the roles that it has directly.
func (r *Role) linked(link Link) []string {
	if link == Usage {
		return r.Inherits
	}
	return slices.DeleteFunc(slices.Concat(r.Inherits, r.AlsoMemberOf, r.Account.MemberOf), func(name string) bool {
		return link == Set && slices.Contains(r.MayNotBecome, name)
	})
}

// AllRoles lists the roles. What is worked out from that depends on every role, also on those yet to be created.
func (c *Catalog) AllRoles() []*Role {
	c.consultAnyRole()
	return c.Roles
}

// Reached lists a role and those that a chain of links leads to from it. It gives nil if that is not known.
func (c *Catalog) Reached(role string, link Link) []string {
	// Every server has a login, but the setup of 0.2.0 described neither that nor the other memberships.
	if c.Release != 0 && !slices.ContainsFunc(c.Roles, (*Role).LogsIn) {
		c.consultAnyRole()
		return nil
	}
	reached := []string{role}
	for i := 0; i < len(reached); i++ {
		r := c.Role(reached[i])
		if r == nil {
			continue
		}
		for _, name := range r.linked(link) {
			if !slices.Contains(reached, name) {
				reached = append(reached, name)
			}
		}
	}
	return reached
}
