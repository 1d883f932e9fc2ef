package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// privileges lists what ALL means for each kind of object.
var privileges = map[string][]string{
	"table":    {"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES", "TRIGGER", "MAINTAIN"},
	"column":   {"SELECT", "INSERT", "UPDATE", "REFERENCES"},
	"sequence": {"USAGE", "SELECT", "UPDATE"},
	"function": {"EXECUTE"},
	"schema":   {"USAGE", "CREATE"},
}

// securable is an object that can have grants.
type securable struct {
	*catalog.Object
	kind    string
	columns []*catalog.Column
}

func (c *change) securables() (all []securable) {
	for _, s := range c.cat.Schemas {
		all = append(all, securable{&s.Object, "schema", nil})
	}
	for _, t := range c.cat.Tables {
		all = append(all, securable{&t.Object, "table", t.Columns})
	}
	for _, v := range c.cat.Views {
		all = append(all, securable{&v.Object, "table", v.Columns})
	}
	for _, s := range c.cat.StandIn.Sequences {
		all = append(all, securable{&s.Object, "sequence", nil})
	}
	for _, f := range c.cat.Functions {
		all = append(all, securable{&f.Object, "function", nil})
	}
	return all
}

func grantWord(isGrant bool) string {
	if isGrant {
		return "GRANT"
	}
	return "REVOKE"
}

func grantKind(s *pg.GrantStmt) (string, error) {
	kind := strings.Replace(strings.ToLower(objectWord(s.Objtype)), "routine", "function", 1)
	switch {
	case s.GrantOption:
		return "", sqlerr.Unsupported("GRANT OPTION")
	case privileges[kind] == nil:
		return "", sqlerr.Unsupported("a privilege on a %s", kind)
	}
	return kind, nil
}

func (c *change) grant(s *pg.GrantStmt) error {
	kind, err := grantKind(s)
	if err != nil {
		return err
	}
	roles, err := c.grantees(s.Grantees)
	if err != nil {
		return err
	}
	for _, node := range s.Objects {
		matches, err := c.grantTarget(s, kind, node)
		if err != nil {
			return err
		}
		for _, target := range c.securables() {
			if !matches(target) {
				continue
			}
			if err := cmp.Or(c.mustOwn(target.Object, target.kind), grantOn(target, s, roles)); err != nil {
				return err
			}
		}
	}
	return nil
}

// grantTarget gives a test for the objects that one name in a GRANT stands for.
func (c *change) grantTarget(s *pg.GrantStmt, kind string, node *pg.Node) (func(securable) bool, error) {
	var object *catalog.Object
	switch n := node.Node.(type) {
	case *pg.Node_RangeVar:
		var err error
		if object, _, err = c.relation(relationName(n.RangeVar)); err != nil {
			return nil, err
		}
	case *pg.Node_ObjectWithArgs:
		f, err := c.findFunction(n.ObjectWithArgs)
		if err != nil {
			return nil, err
		}
		object = &f.Object
	default:
		schema, err := c.findSchema(node.GetString_().GetSval())
		if err != nil {
			return nil, err
		}
		if s.Targtype == pg.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA {
			return func(t securable) bool { return t.kind == kind && t.Schema == schema.Name }, nil
		}
		object = &schema.Object
	}
	return func(t securable) bool { return t.Object == object }, nil
}

// listed is the statement's privileges. ALL is one without a name.
func listed(s *pg.GrantStmt) []*pg.AccessPriv {
	if len(s.Privileges) == 0 {
		return []*pg.AccessPriv{{}}
	}
	var all []*pg.AccessPriv
	for _, node := range s.Privileges {
		all = append(all, node.GetAccessPriv())
	}
	return all
}

// expand gives a grant for each role and each privilege that the name stands for.
func expand(kind, privilege string, roles []string) ([]catalog.Grant, error) {
	names := privileges[kind]
	if privilege = strings.ToUpper(privilege); privilege != "" {
		if !slices.Contains(names, privilege) {
			return nil, sqlerr.New(invalidGrant, "invalid privilege type %s for %s", privilege, kind)
		}
		names = []string{privilege}
	}
	var grants []catalog.Grant
	for _, role := range roles {
		for _, name := range names {
			grants = append(grants, catalog.Grant{Role: role, Privilege: name})
		}
	}
	return grants, nil
}

func grantOn(target securable, s *pg.GrantStmt, roles []string) error {
	for _, privilege := range listed(s) {
		kind, lists := target.kind, []*[]catalog.Grant{&target.Grants}
		if len(privilege.Cols) > 0 {
			kind, lists = "column", nil
		} else if !s.IsGrant { // Revoking on a table revokes on its columns too.
			for _, column := range target.columns {
				lists = append(lists, &column.Grants)
			}
		}
		for _, name := range words(privilege.Cols) {
			column, err := findColumn(target.Object, target.columns, name)
			if err != nil {
				return err
			}
			lists = append(lists, &target.columns[column].Grants)
		}
		grants, err := expand(kind, privilege.PrivName, roles)
		if err != nil {
			return err
		}
		for _, list := range lists {
			*list = slices.DeleteFunc(*list, func(g catalog.Grant) bool { return slices.Contains(grants, g) })
			if s.IsGrant {
				*list = append(*list, grants...)
			}
		}
	}
	return nil
}

// firstGrants are those of a new object.
func (c *change) firstGrants(kind, schema, owner string) []catalog.Grant {
	grants, _ := expand(kind, "", []string{owner}) // ALL is valid for every kind.
	if kind == "function" {
		grants = append(grants, catalog.Grant{Role: catalog.Public, Privilege: "EXECUTE"})
	}
	for _, d := range c.cat.StandIn.DefaultGrants {
		if d.Kind == kind && d.Creator == owner && (d.Schema == "" || d.Schema == schema) {
			grants = append(without(grants, d.Grant), d.Grant)
		}
	}
	return grants
}

func (c *change) alterDefaultGrants(s *pg.AlterDefaultPrivilegesStmt) error {
	kind, err := grantKind(s.Action)
	if err != nil {
		return err
	}
	roles, err := c.grantees(s.Action.Grantees)
	if err != nil {
		return err
	}
	scopes, err := c.defaultScopes(kind, s.Options)
	if err != nil {
		return err
	}
	if !s.Action.IsGrant && kind == "function" && scopes[0].Schema == "" && slices.Contains(roles, catalog.Public) {
		return sqlerr.Unsupported("revoking the default EXECUTE from PUBLIC")
	}
	list := &c.cat.StandIn.DefaultGrants
	for _, privilege := range listed(s.Action) {
		grants, err := expand(kind, privilege.PrivName, roles)
		if err != nil {
			return err
		}
		for _, scope := range scopes {
			for _, grant := range grants {
				d := scope
				d.Grant = grant
				*list = slices.DeleteFunc(*list, func(other *catalog.DefaultGrant) bool { return *other == d })
				if s.Action.IsGrant {
					*list = append(*list, &d)
				}
			}
		}
	}
	return nil
}

// defaultScopes gives each pair of creator and schema that FOR ROLE and IN SCHEMA name.
func (c *change) defaultScopes(kind string, options []*pg.Node) (scopes []catalog.DefaultGrant, err error) {
	creators, schemas := []string{c.role.Name}, []string{""}
	for _, node := range options {
		if option := node.GetDefElem(); option.Defname == "schemas" {
			schemas = words(option.Arg.GetList().Items)
		} else if creators, err = c.grantees(option.Arg.GetList().Items); err != nil {
			return nil, err
		}
	}
	for _, creator := range creators {
		if !c.cat.Authority(c.role.Name).Has(creator) {
			return nil, sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied to change default privileges")
		}
		for _, schema := range schemas {
			scopes = append(scopes, catalog.DefaultGrant{Kind: kind, Creator: creator, Schema: schema})
		}
	}
	return scopes, nil
}
