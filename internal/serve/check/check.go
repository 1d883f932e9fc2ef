// Package check tells a team what Fanlight makes of its queries and policies. It plans them as a
// node does, from the database's catalog alone, so it needs no cluster and reads no row.
package check

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Status is the verdict on a query or a policy.
type Status string

// The verdicts.
const (
	Supported Status = "supported"
	Refused   Status = "refused"
	// Unused is for a policy that no subscriber's role comes under by reading its table.
	Unused Status = "unused"
)

// Verdict has the error that a subscriber would get, if any.
type Verdict struct {
	Status  Status      `json:"status"`
	Code    sqlerr.Code `json:"code,omitempty"`
	Message string      `json:"message,omitempty"`
}

func verdictOf(err error) Verdict {
	if err == nil {
		return Verdict{Status: Supported}
	}
	failure := sqlerr.From(err)
	return Verdict{Status: Refused, Code: failure.Code, Message: failure.Message}
}

// QueryVerdict is the verdict on a query.
type QueryVerdict struct {
	Query
	Verdict
	// WholeTables lists the tables that the query reads without a probe.
	WholeTables []string `json:"whole_tables,omitempty"`
}

// PolicyVerdict is the verdict on a policy.
type PolicyVerdict struct {
	Table  string `json:"table"`
	Policy string `json:"policy"`
	Verdict
}

// Queries judges each query as a subscription of each of its roles, or of this role if it names none.
func Queries(cat *catalog.Catalog, role string, queries []Query) ([]QueryVerdict, error) {
	verdicts := []QueryVerdict{}
	for _, query := range queries {
		if err := requireRole(cat, role); err != nil && query.Roles == nil {
			return nil, err
		}
		verdicts = append(verdicts, judgeQuery(cat, query, query.rolesOr(role)))
	}
	return verdicts, nil
}

func judgeQuery(cat *catalog.Catalog, query Query, roles []string) QueryVerdict {
	var whole []string
	for _, role := range roles {
		if err := requireRole(cat, role); err != nil {
			return QueryVerdict{Query: query, Verdict: verdictOf(sqlerr.New(sqlerr.UndefinedObject, "%v", err))}
		}
		planned, err := planFor(cat, role, query.SQL)
		if err != nil {
			verdict := verdictOf(err)
			if query.Roles != nil {
				verdict.Message = "as " + role + ": " + verdict.Message
			}
			return QueryVerdict{Query: query, Verdict: verdict}
		}
		whole = append(whole, wholeTables(planned)...)
	}
	slices.Sort(whole)
	return QueryVerdict{Query: query, Verdict: verdictOf(nil), WholeTables: slices.Compact(whole)}
}

// planFor plans a subscription. It also fails for a constant that does whatever the parameters, the user and the rows are.
func planFor(cat *catalog.Catalog, role, sql string) (*plan.Query, error) {
	planned, err := planner.Live(cat, role, sql)
	if err != nil {
		return nil, err
	}
	for _, check := range planned.Checks {
		if call, ok := check.(*plan.Call); ok && logical.IsRaise(call) && len(call.Args) == 0 {
			_, err := call.Func.Eval(nil)
			return nil, err
		}
	}
	return planned, nil
}

func requireRole(cat *catalog.Catalog, role string) error {
	if cat.Role(role) == nil {
		return fmt.Errorf("role %q does not exist in the database", role)
	}
	return nil
}

func wholeTables(q *plan.Query) (names []string) {
	for _, scan := range plan.Scans(q) {
		// A scan with an order stops at its limit.
		if scan.Order == nil && slices.ContainsFunc(scan.Probes, isWhole) {
			names = append(names, qualified(scan.Table))
		}
	}
	return names
}

func isWhole(p plan.Probe) bool {
	return len(p.Keys) == 0 && p.Span == nil && p.When == nil && len(p.Given) == 0
}

func qualified(t *catalog.Table) string { return t.Schema + "." + t.Name }

// Policies judges each policy for reading by itself, for those of the roles that exist. Policies
// for writes never concern a subscriber.
func Policies(cat *catalog.Catalog, roles []string) ([]PolicyVerdict, error) {
	roles = slices.DeleteFunc(slices.Clone(roles), func(role string) bool { return cat.Role(role) == nil })
	if len(roles) == 0 {
		return nil, errors.New("none of the subscribers' roles exists in the database: name them with --roles")
	}
	verdicts := []PolicyVerdict{}
	for i, table := range cat.Tables {
		for _, policy := range table.Policies {
			if isForReading(policy) {
				verdicts = append(verdicts, PolicyVerdict{Table: qualified(table), Policy: policy.Name, Verdict: judgePolicy(cat, i, *policy, roles)})
			}
		}
	}
	return verdicts, nil
}

func isForReading(policy *catalog.Policy) bool {
	return policy.Using != "" && (policy.Command == "SELECT" || policy.Command == "ALL")
}

// judgePolicy plans a read of a table that has this policy and no other.
func judgePolicy(original *catalog.Catalog, tableIndex int, policy catalog.Policy, roles []string) Verdict {
	cat, table := *original, *original.Tables[tableIndex]
	policy.Restrictive, table.Policies = false, []*catalog.Policy{&policy}
	cat.Tables = slices.Clone(cat.Tables)
	cat.Tables[tableIndex] = &table

	verdict := Verdict{Status: Unused, Message: "it applies to none of the roles"}
	if !table.RowSecurity {
		verdict.Message = "the table does not have row security enabled"
	}
	for _, role := range roles {
		if authority := cat.Authority(role); authority.Bypasses(&table) || len(authority.Policies(&table, "SELECT")) == 0 {
			continue
		}
		_, err := planFor(&cat, role, "SELECT FROM "+pgx.Identifier{table.Schema, table.Name}.Sanitize())
		switch next := verdictOf(err); {
		case next.Status == Refused && next.Code != sqlerr.InsufficientPrivilege:
			return next
		case next.Status == Supported:
			verdict = next
		case verdict.Status == Unused: // PostgreSQL denies the role too.
			verdict.Message = next.Message
		}
	}
	return verdict
}
