package bind

import (
	"errors"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file binds pg_has_role and session_user. Both are worked out while planning, so a change to a role
// that they have looked up plans the query again.

// apiLogin is the role that Supabase and PostgREST's guide log in as.
const apiLogin = "authenticator"

var nameType = value.Of(value.BaseName)

func roleName(name string) operand {
	return operand{expr: &plan.Const{Value: value.Text(name)}, typ: nameType, collation: &collationC}
}

// sessionUser is the login through which the application takes on the statement's role. It must not
// default to that role itself: helpers take any other name than the API's for an administrator's.
func (b *Binder) sessionUser() operand {
	becomes := func(r *catalog.Role) bool {
		return r != nil && slices.Contains(b.rolesOf(r.Name, catalog.Set), b.options.Role) && r.LogsIn()
	}
	if becomes(b.catalog.Role(apiLogin)) {
		return roleName(apiLogin)
	}
	var logins []string
	for _, r := range b.catalog.AllRoles() {
		if becomes(r) && !r.BypassRLS && !r.Superuser && !r.OwnsDatabase() {
			logins = append(logins, r.Name)
		}
	}
	if len(logins) != 1 {
		refuse("SESSION_USER, where %d logins other than administrators can become %s and none is named %s,", len(logins), b.options.Role, apiLogin)
	}
	return roleName(logins[0])
}

func (b *Binder) rolesOf(role string, link catalog.Link) []string {
	reached := b.catalog.Reached(role, link)
	refuseIf(reached == nil, "asking for a role's memberships, until fanlight setup has been run again,")
	b.budget.Spend(len(reached))
	return reached
}

// hasRole binds pg_has_role. Either the user or the role may come from a row or a claim.
func (s *scope) hasRole(args []operand) operand {
	if len(args) == 2 {
		args = append([]operand{roleName(s.user.Name)}, args...)
	}
	refuseIf(args[0].typ != nameType || args[1].typ != nameType, "pg_has_role with a role's OID")
	if denied := s.denial.standing(); denied != nil { // An argument may be a value that the role may not read, and a refusal would tell of it.
		return boolean(logical.Raise(denied))
	}
	user, userErr := s.fold(args[0].expr)
	role, roleErr := s.fold(args[1].expr)
	privilege, err := s.fold(args[2].expr)
	refuseIf(err != nil || userErr != nil && roleErr != nil, "pg_has_role, unless its privilege and one of its roles are constants,")
	if privilege.IsNull() || userErr == nil && user.IsNull() || roleErr == nil && role.IsNull() {
		return boolean(logical.Null)
	}
	links, invalid := s.links(privilege.Str())
	has := func(user, role string) bool {
		return s.catalog.Authority(user).Superuser || slices.ContainsFunc(links, func(link catalog.Link) bool { return slices.Contains(s.rolesOf(user, link), role) })
	}
	for _, name := range []value.Value{user, role} {
		if !name.IsNull() && s.catalog.Role(name.Str()) == nil {
			s.catalog.AllRoles() // The log's reader cannot tell the name of one that came and went.
			invalid = errNoSuchRole
			break
		}
	}
	refuseIf(s.settings.catching && s.catalog.OnPostgreSQL() && (userErr != nil || roleErr != nil || errors.Is(invalid, errNoSuchRole)),
		"pg_has_role beside a handler, unless both roles are constants that exist,")
	switch {
	case userErr != nil:
		return s.amongRoles(args[0], invalid, func(name string) bool { return has(name, role.Str()) })
	case roleErr != nil:
		return s.amongRoles(args[1], invalid, func(name string) bool { return has(user.Str(), name) })
	case invalid != nil:
		return boolean(logical.Raise(invalid))
	default:
		return boolean(&plan.Const{Value: value.Bool(has(user.Str(), role.Str()))})
	}
}

func (b *Binder) links(privileges string) (links []catalog.Link, invalid error) {
	for written := range strings.SplitSeq(privileges, ",") {
		link := catalog.Link(strings.ToLower(strings.TrimSpace(written)))
		refuseIf(strings.HasSuffix(string(link), " option"), "pg_has_role WITH ADMIN OPTION")
		if link != catalog.Member && link != catalog.Usage && (link != catalog.Set || b.before(16)) {
			return nil, sqlerr.New(sqlerr.InvalidParameterValue, "unrecognized privilege type: %q", written)
		}
		links = append(links, link)
	}
	return links, nil
}

// errNoSuchRole leaves out the name, which may be a hidden row's.
var errNoSuchRole = sqlerr.New(sqlerr.UndefinedObject, "pg_has_role was given a role that does not exist")

// amongRoles is true if a name is that of a role that passes a test. It is a list of names, so it can be probed.
func (s *scope) amongRoles(name operand, invalid error, passes func(string) bool) operand {
	if invalid != nil {
		return boolean(logical.If(&plan.IsNull{Value: name.expr}, logical.Null, logical.Raise(invalid)))
	}
	var all, passing []value.Value
	for _, r := range s.catalog.AllRoles() {
		all = append(all, value.Text(r.Name))
		if passes(r.Name) {
			passing = append(passing, value.Text(r.Name))
		}
	}
	return s.once(name, func(name operand) operand {
		exists := call(requireRole, name.expr, &plan.Const{Value: value.Array(all)})
		among := &plan.Quantified{Op: plan.Equal, Value: name.expr, Array: &plan.Const{Value: value.Array(passing)}}
		if len(passing) == 0 { // Unlike = ANY of nothing, it is NULL for NULL.
			return boolean(logical.After([]expr{exists}, &plan.Compare{Op: plan.NotEqual, Left: name.expr, Right: name.expr}))
		}
		return boolean(logical.After([]expr{exists}, among))
	})
}

var requireRole = &builtin.Func{Name: "require role", Strict: true, Eval: func(args []value.Value) (value.Value, error) {
	for name := range args[1].All() {
		if name.Str() == args[0].Str() {
			return value.Null, nil
		}
	}
	return value.Null, errNoSuchRole
}}
