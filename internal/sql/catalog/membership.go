package catalog

import "slices"

// Memberships is what pg_has_role and session_user need to know of a role, beside what it inherits.
type Memberships struct {
	Login bool `json:"login,omitempty"`
	// Of lists the roles that it is directly a member of, and Sets those of them that it may SET ROLE to.
	Of   []string `json:"of,omitempty"`
	Sets []string `json:"sets,omitempty"`
}

// Link is a way in which one role has another, by its name in pg_has_role.
type Link string

// The links.
const (
	Member Link = "member"
	Usage  Link = "usage"
	Set    Link = "set"
)

// MembershipsOf is nil for a role that was described before catalogs had them.
func (c *Catalog) MembershipsOf(r *Role) *Memberships {
	if r.ID == 0 { // This is the stand-in.
		return &Memberships{Login: r.Account.Login, Of: r.Account.MemberOf, Sets: r.Account.MemberOf}
	}
	return r.Memberships
}

// AllRoles lists the roles. What is worked out from that depends on every role, also on those yet to be created.
func (c *Catalog) AllRoles() []*Role {
	c.consultAnyRole()
	return c.Roles
}

// Reached lists a role and those that a chain of links leads to from it. It gives nil if that is not known.
func (c *Catalog) Reached(role string, link Link) []string {
	reached := []string{role}
	for i := 0; i < len(reached); i++ {
		r := c.Role(reached[i])
		if r == nil {
			continue
		}
		direct, all := r.Inherits, c.MembershipsOf(r)
		switch {
		case link == Usage:
		case all == nil:
			return nil
		case link == Set:
			direct = all.Sets
		default:
			direct = all.Of
		}
		for _, name := range direct {
			if !slices.Contains(reached, name) {
				reached = append(reached, name)
			}
		}
	}
	return reached
}
