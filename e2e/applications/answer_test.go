package applications

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/lab/testkit"
)

// answer is a query's rows or its error.
type answer struct{ rows, code, message string }

func (a answer) equal(b answer) bool { return a.rows == b.rows && a.code == b.code }

func (a answer) String() string {
	if a.code != "" {
		return fmt.Sprintf("error %s: %s", a.code, a.message)
	}
	return a.rows
}

// answerOf prints rows so that two results print alike if the query allows both.
func answerOf(t *testing.T, query section, rows []client.Row) answer {
	lines := make([]string, len(rows))
	for i, row := range rows {
		for _, cell := range row {
			switch {
			case cell.Null:
				lines[i] += " NULL"
			case query.anyOrder && strings.HasPrefix(cell.Text, "[{"):
				lines[i] += " " + sortedJSON(t, json.RawMessage(cell.Text))
			default:
				lines[i] += " " + strconv.Quote(cell.Text)
			}
		}
	}
	if query.anyOrder {
		slices.Sort(lines)
	}
	return answer{rows: fmt.Sprintf("%d rows:%s", len(rows), strings.Join(lines, ";"))}
}

// sortedJSON sorts the arrays of objects in a JSON value, which are the rows that json_agg gathered.
func sortedJSON(t *testing.T, text json.RawMessage) string {
	var parts []string
	switch {
	case strings.HasPrefix(string(text), "[{"):
		var elements []json.RawMessage
		testkit.Check(t, json.Unmarshal(text, &elements))
		for _, element := range elements {
			parts = append(parts, sortedJSON(t, element))
		}
	case text[0] == '{':
		var fields map[string]json.RawMessage
		testkit.Check(t, json.Unmarshal(text, &fields))
		for name, field := range fields {
			parts = append(parts, name+": "+sortedJSON(t, field))
		}
	default:
		return string(text)
	}
	slices.Sort(parts)
	return string(text[0]) + strings.Join(parts, ", ") + string(text[len(text)-1])
}

// ask runs a query as PostgREST and PostGraphile do: in a transaction that has the claims as settings, and the user's role.
func ask(ctx context.Context, t *testing.T, conn *pgconn.PgConn, claims map[string]any, query section) answer {
	var batch pgconn.Batch
	set := func(name, value string) {
		batch.ExecParams("SELECT set_config($1, $2, true)", [][]byte{[]byte(name), []byte(value)}, nil, nil, nil)
	}
	all, err := json.Marshal(claims)
	testkit.Check(t, err)
	set("request.jwt.claims", string(all))
	for name, claim := range claims {
		set("jwt.claims."+name, fmt.Sprint(claim))
	}
	set("role", claims["role"].(string))
	var params [][]byte
	for _, param := range query.params {
		params = append(params, []byte(param))
	}
	batch.ExecParams(query.sql, params, nil, nil, nil)
	results, err := conn.ExecBatch(ctx, &batch).ReadAll()
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok {
		return answer{code: failure.Code, message: failure.Message}
	}
	testkit.Check(t, err)
	var rows []client.Row
	for _, cells := range results[len(results)-1].Rows {
		var row client.Row
		for _, cell := range cells {
			row = append(row, client.Cell{Text: string(cell), Null: cell == nil})
		}
		rows = append(rows, row)
	}
	return answerOf(t, query, rows)
}

// screen is one user's subscription to one query.
type screen struct {
	user         string
	query        section
	client       *client.Client
	subscription *client.Subscription
}

// at gives the live answer at or past a position. A subscription that has failed starts again, as an application's would.
func (s *screen) at(ctx context.Context, t *testing.T, position client.Position) answer {
	if s.subscription == nil {
		query := client.Query{SQL: s.query.sql, After: position}
		for _, param := range s.query.params {
			query.Params = append(query.Params, client.Text(param))
		}
		s.subscription = s.client.Subscribe(query)
	}
	testkit.Check(t, s.client.WaitFor(ctx, position))
	for {
		changed := s.subscription.Changed()
		result, err := s.subscription.Wait(ctx)
		if failure, ok := errors.AsType[*client.Error](err); ok {
			s.subscription = nil
			return answer{code: failure.Code, message: failure.Message}
		}
		testkit.Check(t, err)
		if result.Position >= position {
			return answerOf(t, s.query, result.Rows)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			t.Fatalf("%s as %s is still waiting for a reset", s.query.name, s.user)
		}
	}
}
