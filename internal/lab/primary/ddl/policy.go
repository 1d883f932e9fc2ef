package ddl

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

func (c *change) createPolicy(s *pg.CreatePolicyStmt) error {
	t, err := c.ownTable(relationName(s.Table))
	if err != nil {
		return err
	}
	if _, err := findPolicy(t, s.PolicyName); err == nil {
		return sqlerr.New(duplicateObject, "policy %q for table %q already exists", s.PolicyName, t.Name)
	}
	p := &catalog.Policy{Name: s.PolicyName, Command: strings.ToUpper(s.CmdName), Restrictive: !s.Permissive}
	t.Policies = append(t.Policies, p)
	return c.setPolicy(t, p, s.Roles, s.Qual, s.WithCheck)
}

func (c *change) alterPolicy(s *pg.AlterPolicyStmt) error {
	t, p, err := c.ownPolicy(relationName(s.Table), s.PolicyName)
	if err != nil {
		return err
	}
	return c.setPolicy(t, p, s.Roles, s.Qual, s.WithCheck)
}

// setPolicy replaces the parts that are given.
func (c *change) setPolicy(t *catalog.Table, p *catalog.Policy, roles []*pg.Node, using, withCheck *pg.Node) (err error) {
	switch {
	case withCheck != nil && (p.Command == "SELECT" || p.Command == "DELETE"):
		return sqlerr.New(sqlerr.SyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE")
	case using != nil && p.Command == "INSERT":
		return sqlerr.New(sqlerr.SyntaxError, "only WITH CHECK expression allowed for INSERT")
	}
	if len(roles) > 0 {
		if p.Roles, err = c.grantees(roles); err != nil {
			return err
		}
	}
	if (using != nil || p.Using == "") && (withCheck != nil || p.WithCheck == "") {
		p.Unsupported = ""
	}
	for text, expr := range map[*string]*pg.Node{&p.Using: using, &p.WithCheck: withCheck} {
		if expr == nil {
			continue
		}
		if err := c.adopt(t, expr); err != nil {
			return err
		}
		if *text, err = exprText(expr); err != nil {
			return err
		}
	}
	return unlessUnsupported(checkPolicy(c.cat, t, p))
}

func findPolicy(t *catalog.Table, policy string) (*catalog.Policy, error) {
	if p := find(t.Policies, func(p *catalog.Policy) bool { return p.Name == policy }); p != nil {
		return p, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, "policy %q for table %q does not exist", policy, t.Name)
}

func (c *change) ownPolicy(table name, policy string) (*catalog.Table, *catalog.Policy, error) {
	t, err := c.ownTable(table)
	if err != nil {
		return nil, nil, err
	}
	p, err := findPolicy(t, policy)
	return t, p, err
}
