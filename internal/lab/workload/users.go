package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/dburl"
)

// User is a signed-in user.
type User struct {
	Claims map[string]any
	// Subscriptions stay open on every screen.
	Subscriptions []Subscription
	// Places are where the user may go. It is at one of them at a time.
	Places []Place
}

// Subscription is one of a user's live queries.
type Subscription struct {
	Name, SQL string
	Params    []client.Cell
}

// Users runs the workload's "users" and "for" queries on a seeded database.
func (w *Workload) Users(ctx context.Context, db string) ([]User, error) {
	conn, err := dburl.ConnectRaw(ctx, db)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	users, bySub, err := w.readUsers(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf(`%s, "users": %w`, manifestFile, err)
	}
	for _, q := range w.queries {
		result, err := rowsFor(ctx, conn, q.Name, q.For)
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			// A row for someone who is not signed in subscribes to nothing.
			for _, i := range bySub[string(row[0])] {
				users[i].Subscriptions = append(users[i].Subscriptions, Subscription{Name: q.Name, SQL: q.SQL, Params: cells(row[1:])})
			}
		}
	}
	for number, screen := range w.Screens {
		result, err := rowsFor(ctx, conn, screen.Name, screen.For)
		if err != nil {
			return nil, err
		}
		for _, row := range result.Rows {
			place, err := screen.place(number, result.FieldDescriptions, row)
			if err != nil {
				return nil, err
			}
			for _, i := range bySub[string(row[0])] {
				users[i].Places = append(users[i].Places, place)
			}
		}
	}
	return users, nil
}

// rowsFor runs the "for" query of a subscription or a screen.
func rowsFor(ctx context.Context, conn *pgconn.PgConn, name, sql string) (*pgconn.Result, error) {
	result := conn.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	if result.Err == nil && len(result.Rows) > 0 && len(result.Rows[0]) == 0 {
		result.Err = errors.New("its first column must be a user's sub")
	}
	if result.Err != nil {
		return nil, fmt.Errorf(`%s, "for" of %q: %w`, manifestFile, name, result.Err)
	}
	return result, nil
}

// readUsers also gives the places of the users who have each sub.
func (w *Workload) readUsers(ctx context.Context, conn *pgconn.PgConn) (users []User, bySub map[string][]int, err error) {
	result := conn.ExecParams(ctx, w.users, nil, nil, nil, nil).Read()
	if result.Err != nil {
		return nil, nil, result.Err
	}
	if len(result.Rows) == 0 {
		return nil, nil, errors.New("the query returned no rows")
	}
	bySub = map[string][]int{}
	for i, row := range result.Rows {
		claims := map[string]any{}
		for column, field := range result.FieldDescriptions {
			if claims[field.Name], err = claim(field.DataTypeOID, row[column]); err != nil {
				return nil, nil, fmt.Errorf("column %s: %w", field.Name, err)
			}
			if field.Name == "sub" && row[column] != nil {
				// A token's subject is a string, whatever the type of its column (RFC 7519).
				sub := string(row[column])
				claims["sub"], bySub[sub] = sub, append(bySub[sub], i)
			}
		}
		users = append(users, User{Claims: claims})
	}
	if len(bySub) == 0 {
		return nil, nil, errors.New("the query needs a column named sub")
	}
	return users, bySub, nil
}

var types = pgtype.NewMap()

// claim turns a column into JSON much as to_jsonb does.
func claim(oid uint32, text []byte) (any, error) {
	if text == nil {
		return nil, nil
	}
	switch oid {
	case pgtype.BoolOID:
		return text[0] == 't', nil
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID, pgtype.JSONOID, pgtype.JSONBOID:
		return json.RawMessage(text), nil
	}
	if t, ok := types.TypeForOID(oid); ok {
		if array, ok := t.Codec.(*pgtype.ArrayCodec); ok {
			return arrayClaim(array.ElementType.OID, text)
		}
	}
	return string(text), nil
}

func arrayClaim(elementOID uint32, text []byte) (any, error) {
	var elements [][]byte
	if err := types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &elements); err != nil {
		return nil, err
	}
	claims := make([]any, len(elements))
	for i, element := range elements {
		var err error
		if claims[i], err = claim(elementOID, element); err != nil {
			return nil, err
		}
	}
	return claims, nil
}

func cells(row [][]byte) []client.Cell {
	out := make([]client.Cell, len(row))
	for i, text := range row {
		out[i] = client.Cell{Text: string(text), Null: text == nil}
	}
	return out
}
