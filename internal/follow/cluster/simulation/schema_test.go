package simulation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Each item belongs to a team, and so does each user. A policy compares the two.
const (
	itemTable   = catalog.TableID(1)
	memberTable = catalog.TableID(2)
	items       = 6
	users       = 2
	teams       = 2
	userRole    = "authenticated"
)

// state is the database after a commit.
type state struct {
	values [items]int64
	teamOf [users]int64
	// inverted is set while the policy shows users the items of other teams instead of their own.
	inverted bool
	catalog  *catalog.Catalog
	// doubted is set while the catalog has a doubt that touches the queries. Its policy may then be wrong.
	doubted bool
}

// migrate gives the policy a new name, by which catalogs are told apart.
func (s *state) migrate(name string) {
	grant := func(privilege string) []catalog.Grant { return []catalog.Grant{{Role: userRole, Privilege: privilege}} }
	table := func(id catalog.TableID, name string, columns ...string) *catalog.Table {
		t := &catalog.Table{Object: catalog.Object{Schema: "public", Name: name, Grants: grant("SELECT")}, ID: id, Key: []int{0}}
		for _, column := range columns {
			t.Columns = append(t.Columns, &catalog.Column{Name: column, Type: value.Type{Base: value.BaseInt8}})
		}
		return t
	}
	using := "team IN (SELECT team FROM members WHERE id = (current_setting('request.jwt.claims')::jsonb ->> 'sub')::int8)"
	if s.inverted {
		using = "NOT " + using
	}
	guarded := table(itemTable, "items", "id", "n", "team")
	guarded.RowSecurity, guarded.Policies = true, []*catalog.Policy{{Name: name, Command: "SELECT", Roles: []string{userRole}, Using: using}}
	s.catalog = &catalog.Catalog{
		Version: catalog.Version, Roles: []*catalog.Role{{Name: userRole}},
		Schemas: []*catalog.Schema{{Object: catalog.Object{Name: "public", Grants: grant("USAGE")}}},
		Tables:  []*catalog.Table{guarded, table(memberTable, "members", "id", "team")},
	}
}

func policyName(c *catalog.Catalog) string { return c.Tables[0].Policies[0].Name }

func (s *state) item(id int) value.Row {
	return value.NewRow(value.Int(int64(id)), value.Int(s.values[id]), value.Int(s.values[id]%teams))
}

func (s *state) member(user int) value.Row {
	return value.NewRow(value.Int(int64(user)), value.Int(s.teamOf[user]))
}

// eachRow visits the rows of both tables. A row's key is its first column.
func (s *state) eachRow(visit func(catalog.TableID, value.Row)) {
	for id := range items {
		visit(itemTable, s.item(id))
	}
	for user := range users {
		visit(memberTable, s.member(user))
	}
}

// pair is a row of a result.
type pair [2]int64

var queries = [...]string{
	"SELECT id, n FROM items ORDER BY id",
	"SELECT id, n FROM items ORDER BY n DESC, id LIMIT 2",
	"SELECT count(*), coalesce(sum(n), 0)::int8 FROM items",
}

// results answers the queries without the planner or the executor.
func (s *state) results(user int) [len(queries)][]pair {
	var visible []pair
	var sum int64
	for id, n := range s.values {
		if (n%teams == s.teamOf[user]) != s.inverted {
			visible, sum = append(visible, pair{int64(id), n}), sum+n
		}
	}
	top := slices.Clone(visible)
	slices.SortStableFunc(top, func(a, b pair) int { return cmp.Compare(b[1], a[1]) })
	return [...][]pair{visible, top[:min(2, len(top))], {{int64(len(visible)), sum}}}
}

func claims(user int) string { return fmt.Sprintf(`{"sub": "%d"}`, user) }
