package check

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/planner"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Subscription is a query as one user would send it.
type Subscription struct {
	// Claims is a JSON object.
	Role, Claims, SQL string
	// Params may be left out, and then Explanation.Arguments is too.
	Params []*string
	// Plan is the one that a node chose, counted from 1, or zero for the first.
	Plan int
}

// Explanation says how a subscription is served. As JSON it is the output of fanlight explain --json.
type Explanation struct {
	Role       string   `json:"role"`
	Parameters []string `json:"parameters"`
	Columns    []Column `json:"columns"`
	Policies   []Policy `json:"policies"`
	Scans      []Scan   `json:"scans"`
	// Arguments are the values of the plan's @0, @1 and so on for this user.
	Arguments []string `json:"arguments,omitempty"`
	Plan      string   `json:"plan"`
	// Plans counts those that a node chooses from. Plan and Scans are of ChosenPlan, counted from 1, or
	// of the first if no node has chosen.
	Plans      int `json:"plans"`
	ChosenPlan int `json:"chosen_plan,omitempty"`
	// Denied lists the tables whose row security lets the role see no row, for want of a policy.
	Denied []string `json:"denied,omitempty"`
	// Unenforced lists the tables that have policies, but not the row security that makes them act.
	Unenforced []string `json:"unenforced,omitempty"`
	// Live is set if a node gave the explanation.
	Live *Live `json:"live,omitempty"`
}

// Column is a column of the result.
type Column struct {
	Name string `json:"name"`
	Type string `json:"type"`
}

// Policy is a policy that is built into the plan.
type Policy struct {
	Table       string `json:"table"`
	Name        string `json:"name"`
	Restrictive bool   `json:"restrictive"`
	Using       string `json:"using"`
}

// Scan is one read of a table.
type Scan struct {
	Table string `json:"table"`
	// Probes describes each way into the table: the key of an index, and of the routes that bring changes.
	Probes []string `json:"probes"`
	// Order is set if the scan reads in that order, and stops at the query's limit.
	Order []string `json:"order,omitempty"`
	// Cost says which rows a node reads, and which changes wake the subscription.
	Cost string `json:"cost"`
}

// Explain plans a subscription. It fails as the subscription would.
func Explain(cat *catalog.Catalog, s Subscription) (*Explanation, error) {
	if err := requireRole(cat, s.Role); err != nil {
		return nil, err
	}
	q, err := planner.Live(cat, s.Role, s.SQL)
	if err != nil {
		return nil, err
	}
	chosen := q.Plan(max(s.Plan-1, 0))
	e := &Explanation{Role: s.Role, Parameters: []string{}, Columns: []Column{}, Policies: []Policy{}, Scans: []Scan{}, Plan: plan.Explain(chosen)}
	e.Plans, e.ChosenPlan = len(q.Plans()), s.Plan
	for _, t := range q.Params {
		e.Parameters = append(e.Parameters, t.String())
	}
	for _, c := range q.Columns {
		e.Columns = append(e.Columns, Column{Name: c.Name, Type: c.Type.ColumnName()})
	}
	for _, p := range q.Policies {
		e.Policies = append(e.Policies, Policy{Table: qualified(p.Table), Name: p.Name, Restrictive: p.Restrictive, Using: oneLine(p.Using)})
	}
	for _, scan := range plan.Scans(chosen) {
		if described := describeScan(scan); !slices.ContainsFunc(e.Scans, func(s Scan) bool { return reflect.DeepEqual(s, described) }) {
			e.Scans = append(e.Scans, described)
		}
		if name := qualified(scan.Table); isDenied(q, scan) && !slices.Contains(e.Denied, name) {
			e.Denied = append(e.Denied, name)
		}
		if name := qualified(scan.Table); isUnenforced(scan.Table) && !slices.Contains(e.Unenforced, name) {
			e.Unenforced = append(e.Unenforced, name)
		}
	}
	if len(s.Params) > 0 || len(q.Params) == 0 {
		args, err := q.Bind(s.Params, s.Role, s.Claims, nil)
		if err != nil {
			return nil, err
		}
		for _, arg := range chosen.Widen(args) {
			e.Arguments = append(e.Arguments, describeArgument(arg))
		}
	}
	return e, nil
}

func isDenied(q *plan.Query, scan *plan.Scan) bool {
	return scan.Policy != nil && !slices.ContainsFunc(q.Policies, func(p plan.TablePolicy) bool { return p.Table.ID == scan.Table.ID && !p.Restrictive })
}

func isUnenforced(t *catalog.Table) bool { return len(t.Policies) > 0 && !t.RowSecurity }

func describeArgument(v value.Value) string {
	switch {
	case v.IsNull():
		return "NULL"
	case v.Err() != nil:
		return fmt.Sprint("an error, if it is needed: ", v.Err())
	default:
		return v.String()
	}
}

func describeScan(scan *plan.Scan) Scan {
	s := Scan{Table: qualified(scan.Table), Probes: []string{}}
	for _, probe := range scan.Probes {
		s.Probes = append(s.Probes, describeProbe(scan, probe))
	}
	for _, key := range scan.Order {
		name := scan.ColumnName(key.Column)
		if key.Descending {
			name += " desc"
		}
		s.Order = append(s.Order, name)
	}
	switch whole := slices.ContainsFunc(scan.Probes, isWhole); {
	case len(scan.Probes) == 0:
		s.Cost = "reads no row"
	case scan.Order != nil:
		s.Cost = "reads up to the limit, and sees the changes up to there"
	case whole:
		s.Cost = "reads every row, and sees every change"
	default:
		s.Cost = "reads the rows that match, and sees their changes"
	}
	return s
}

func describeProbe(scan *plan.Scan, probe plan.Probe) string {
	var terms []string
	for _, key := range probe.Keys {
		if name := scan.ColumnName(key.Column); key.From != nil {
			terms = append(terms, name+" from a subquery")
		} else {
			terms = append(terms, name)
		}
	}
	if probe.Span != nil {
		terms = append(terms, "a range of "+scan.ColumnName(probe.Span.Column))
	}
	text := "the whole table"
	if len(terms) > 0 {
		text = "by " + strings.Join(terms, ", ")
	}
	if probe.When != nil || len(probe.Given) > 0 {
		text += ", if its guard holds"
	}
	return text
}

// String is the explanation for people.
func (e *Explanation) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "Role: %s\n", e.Role)
	section(&out, "Parameters", e.Parameters, func(i int, t string) string { return fmt.Sprintf("$%d %s", i+1, t) })
	section(&out, "Columns", e.Columns, func(_ int, c Column) string { return c.Name + " " + c.Type })
	section(&out, "Policies", e.Policies, func(_ int, p Policy) string {
		kind := "permissive"
		if p.Restrictive {
			kind = "restrictive"
		}
		return fmt.Sprintf("%q on %s, %s\n  %s", p.Name, p.Table, kind, p.Using)
	})
	for _, table := range e.Denied {
		fmt.Fprintf(&out, "Denied: %s has row security and no permissive policy for this role, so it shows no row\n", table)
	}
	for _, table := range e.Unenforced {
		fmt.Fprintf(&out, "Unenforced: %s has policies, but shows every row until ALTER TABLE … ENABLE ROW LEVEL SECURITY\n", table)
	}
	section(&out, "Scans", e.Scans, func(_ int, s Scan) string {
		lines := append([]string{s.Table + ": " + s.Cost}, s.Probes...)
		if s.Order != nil {
			lines = append(lines, "in the order of "+strings.Join(s.Order, ", "))
		}
		return strings.Join(lines, "\n  ")
	})
	section(&out, "Arguments", e.Arguments, func(i int, text string) string { return fmt.Sprintf("@%d = %s", i, text) })
	section(&out, "Plan", []string{e.Plan}, func(_ int, text string) string { return strings.TrimSuffix(text, "\n") })
	switch {
	case e.Plans > 1 && e.ChosenPlan > 0:
		fmt.Fprintf(&out, "Choice: the node picks plan %d of %d for this user, by cost\n", e.ChosenPlan, e.Plans)
	case e.Plans > 1:
		fmt.Fprintf(&out, "Choice: this is the first of %d plans, among which a node picks by cost for each user\n", e.Plans)
	}
	if e.Live != nil {
		e.Live.write(&out, e.Scans)
	}
	return out.String()
}

func section[T any](out *strings.Builder, title string, items []T, format func(int, T) string) {
	if len(items) == 0 {
		fmt.Fprintf(out, "%s: none\n", title)
		return
	}
	fmt.Fprintf(out, "%s:\n", title)
	for i, item := range items {
		fmt.Fprintf(out, "  %s\n", strings.ReplaceAll(format(i, item), "\n", "\n  "))
	}
}
