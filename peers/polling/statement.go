package polling

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

// permissions are Tallyhouse's policies in terms of the session variables v.sub and v.cleared. Each
// hides its table from the query. The arrays are read once for a subscriber, where the policies'
// own EXISTS would be probed for every row.
const permissions = `
	technicians AS NOT MATERIALIZED (SELECT * FROM public.technicians WHERE id = v.sub OR dispatcher_id = v.sub),
	customers AS NOT MATERIALIZED (SELECT * FROM public.customers WHERE (region_id = ANY (` + regions + `))) IS TRUE),
	jobs AS NOT MATERIALIZED (SELECT * FROM public.jobs WHERE (NOT confidential OR v.cleared) AND (
		assignee_id = v.sub
		OR status = 'open' AND region_id = ANY (` + regions + `))
		OR region_id = ANY (` + regions + ` AND kind = 'dispatcher'))) IS TRUE)`

// regions lacks its closing parenthesis. IS TRUE keeps the planner from choosing an index by it.
const regions = `ARRAY(SELECT region_id FROM public.region_members WHERE user_id = v.sub AND active`

// sessionVariables is how many of a multiplexed statement's parameters come before the query's own.
const sessionVariables = 2

var parameter = regexp.MustCompile(`\$(\d+)`)

// multiplex turns a query into one that answers many subscribers. Each of its parameters is an
// array with an element for each. A row starts with its subscriber's place, counted from 1.
//
// The rows keep the query's order, because a lateral join can only be a nested loop.
func multiplex(ctx context.Context, conn *pgx.Conn, sql string) (string, error) {
	description, err := conn.PgConn().Prepare(ctx, "", sql, nil)
	if err != nil {
		return "", err
	}
	arrays, names := []string{"$1::int8[]", "$2::bool[]"}, []string{"sub", "cleared"}
	for i, oid := range description.ParamOIDs {
		t, ok := conn.TypeMap().TypeForOID(oid)
		if !ok {
			return "", fmt.Errorf("parameter %d has the unknown type %d", i+1, oid)
		}
		arrays, names = append(arrays, fmt.Sprintf("$%d::%s[]", sessionVariables+i+1, t.Name)), append(names, fmt.Sprint("p", i+1))
	}
	return fmt.Sprintf("SELECT v.place, result.* FROM unnest(%s) WITH ORDINALITY AS v (%s, place), LATERAL (WITH %s %s) AS result",
		strings.Join(arrays, ", "), strings.Join(names, ", "), permissions, parameter.ReplaceAllString(sql, "v.p$1")), nil
}
