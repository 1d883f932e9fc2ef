package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// CanBecome reports whether a role may SET ROLE to another.
func CanBecome(cat *catalog.Catalog, role, target string) bool {
	r := cat.Role(role)
	return r != nil && (r.Superuser || isMember(cat, role, target))
}

func isMember(cat *catalog.Catalog, role, group string) bool {
	return role == group || slices.ContainsFunc(cat.Role(role).Account.MemberOf, func(next string) bool { return isMember(cat, next, group) })
}

func (c *change) roleOf(spec *pg.RoleSpec) (*catalog.Role, error) {
	switch spec.Roletype {
	case pg.RoleSpecType_ROLESPEC_CSTRING:
		return c.findRole(spec.Rolename)
	case pg.RoleSpecType_ROLESPEC_PUBLIC:
		return c.findRole(catalog.Public)
	default:
		return c.role, nil
	}
}

// grantees gives the names in a list of roles, which may hold PUBLIC.
func (c *change) grantees(specs []*pg.Node) ([]string, error) {
	var names []string
	for _, node := range specs {
		if node.GetRoleSpec().Roletype == pg.RoleSpecType_ROLESPEC_PUBLIC {
			names = append(names, catalog.Public)
			continue
		}
		role, err := c.roleOf(node.GetRoleSpec())
		if err != nil {
			return nil, err
		}
		names = append(names, role.Name)
	}
	return names, nil
}

func (c *change) createRole(s *pg.CreateRoleStmt) error {
	if err := c.mustBeSuperuser("create role"); err != nil {
		return err
	}
	if c.cat.Role(s.Role) != nil {
		return sqlerr.New(duplicateObject, "role %q already exists", s.Role)
	}
	role := &catalog.Role{Name: s.Role, Account: catalog.Account{Login: s.StmtType == pg.RoleStmtType_ROLESTMT_USER}}
	c.cat.Roles = append(c.cat.Roles, role)
	return c.setRoleOptions(role, s.Options)
}

func (c *change) alterRole(s *pg.AlterRoleStmt) error {
	role, err := c.roleOf(s.Role)
	switch {
	case err != nil:
		return err
	case role.Name == Superuser || s.Action < 0:
		return sqlerr.Unsupported("ALTER GROUP, or altering the role %s,", Superuser)
	}
	return cmp.Or(c.mustBeSuperuser("alter role"), c.setRoleOptions(role, s.Options))
}

func (c *change) setRoleOptions(role *catalog.Role, options []*pg.Node) error {
	flags := map[string]*bool{
		"superuser": &role.Superuser, "bypassrls": &role.BypassRLS, "canlogin": &role.Account.Login, "isreplication": &role.Account.Replication,
	}
	var groups []*pg.Node // They are joined last, when NOINHERIT is known.
	for _, node := range options {
		option := node.GetDefElem()
		on := option.Arg.GetBoolean().GetBoolval()
		switch name := option.Defname; {
		case flags[name] != nil:
			*flags[name] = on
		case name == "inherit":
			role.Account.NoInherit = !on
		case name == "password":
			c.Passwords[role.Name] = option.Arg.GetString_().GetSval()
		case name == "connectionlimit":
			role.Account.ConnectionLimit = nil
			if limit := int(option.Arg.GetInteger().GetIval()); limit >= 0 {
				role.Account.ConnectionLimit = &limit
			}
		case name == "addroleto":
			groups = append(groups, option.Arg.GetList().Items...)
		case (name == "createdb" || name == "createrole") && !on:
		default:
			return sqlerr.Unsupported("the role option %s", strings.ToUpper(name))
		}
	}
	return c.joinAll(role, groups)
}

func (c *change) joinAll(member *catalog.Role, groups []*pg.Node) error {
	for _, node := range groups {
		group, err := c.roleOf(node.GetRoleSpec())
		if err != nil {
			return err
		}
		if err := c.join(member, group.Name, nil); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) join(member *catalog.Role, group string, options []*pg.Node) error {
	if isMember(c.cat, group, member.Name) {
		return sqlerr.New(invalidGrant, "role %q is a member of role %q", group, member.Name)
	}
	inherit := !member.Account.NoInherit
	if slices.Contains(member.Account.MemberOf, group) && !slices.Contains(member.MayNotInherit, group) {
		inherit = slices.Contains(member.Inherits, group) // A second grant changes only what it names.
	}
	for _, node := range options {
		if option := node.GetDefElem(); option.Defname != "inherit" {
			return sqlerr.Unsupported("WITH %s", strings.ToUpper(option.Defname))
		}
		inherit = node.GetDefElem().Arg.GetBoolean().GetBoolval()
	}
	leave(member, group)
	member.Account.MemberOf = append(member.Account.MemberOf, group)
	if inherit {
		member.Inherits = append(member.Inherits, group)
	}
	return nil
}

func leave(member *catalog.Role, group string) {
	member.Inherits, member.Account.MemberOf = without(member.Inherits, group), without(member.Account.MemberOf, group)
	member.MayNotInherit = without(member.MayNotInherit, group)
}

func (c *change) grantRoles(s *pg.GrantRoleStmt) error {
	if !s.IsGrant && len(s.Opt) > 0 {
		return sqlerr.Unsupported("REVOKE … OPTION FOR")
	}
	for _, granted := range s.GrantedRoles {
		group, err := c.findRole(granted.GetAccessPriv().PrivName)
		if err != nil {
			return err
		}
		for _, grantee := range s.GranteeRoles {
			member, err := c.roleOf(grantee.GetRoleSpec())
			if err != nil {
				return err
			}
			if !s.IsGrant {
				leave(member, group.Name)
			} else if err := c.join(member, group.Name, s.Opt); err != nil {
				return err
			}
		}
	}
	return c.mustBeSuperuser("grant or revoke a role")
}

func (c *change) dropRoles(s *pg.DropRoleStmt) error {
	for _, node := range s.Roles {
		role, err := c.roleOf(node.GetRoleSpec())
		switch {
		case err != nil && s.MissingOk:
			continue
		case err != nil:
			return err
		case role == c.role || c.inUse(role.Name):
			return sqlerr.New(dependentObjects, "role %q cannot be dropped because some objects depend on it", role.Name)
		}
		c.cat.Roles = without(c.cat.Roles, role)
		for _, member := range c.cat.Roles {
			leave(member, role.Name)
		}
		c.Passwords[role.Name] = ""
	}
	return c.mustBeSuperuser("drop role")
}

// inUse reports whether a role owns something, or a grant or a policy names it.
func (c *change) inUse(role string) bool {
	granted := func(g catalog.Grant) bool { return g.Role == role }
	for _, target := range c.securables() {
		if target.Owner == role || slices.ContainsFunc(target.Grants, granted) ||
			find(target.columns, func(c *catalog.Column) bool { return slices.ContainsFunc(c.Grants, granted) }) != nil {
			return true
		}
	}
	for _, t := range c.cat.Tables {
		if find(t.Policies, func(p *catalog.Policy) bool { return slices.Contains(p.Roles, role) }) != nil {
			return true
		}
	}
	return find(c.cat.StandIn.DefaultGrants, func(g *catalog.DefaultGrant) bool { return g.Role == role || g.Creator == role }) != nil
}
