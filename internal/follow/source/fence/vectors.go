package fence

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/fanlight/fanlight/internal/sql/builtin/vectorsum"
)

// vectorFunctionsSQL finds pgvector's measures, in the order of package vectorsum, if only a superuser can change them.
const vectorFunctionsSQL = `SELECT jsonb_agg(p.oid::int8 ORDER BY place)
	FROM (VALUES (1, 'inner_product'), (2, 'l2_distance'), (3, 'cosine_distance')) measures (place, name)
	JOIN pg_proc p ON proname = measures.name::name JOIN pg_type t ON t.oid = proargtypes[0] AND typname = 'vector'
	JOIN pg_language l ON l.oid = prolang AND lanname = 'c' JOIN pg_roles r ON r.oid = proowner AND rolsuper
	JOIN pg_depend d ON classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e' JOIN pg_extension e ON e.oid = refobjid AND extname = 'vector'`

// describeSettings reads the settings, and samples pgvector's distances.
func describeSettings(ctx context.Context, conn *pgx.Conn) (fields, error) {
	const key = "samples"
	read, err := readFields(ctx, conn, "SELECT ("+settingsSQL+") || jsonb_build_object('"+key+"', ("+vectorFunctionsSQL+"))")
	if err != nil {
		return nil, err
	}
	var functions []uint32
	if err := json.Unmarshal(read[key], &functions); err != nil {
		return nil, err
	}
	var samples map[string]string
	if len(functions) == vectorsum.Measures {
		distances, err := measureSample(ctx, conn, functions)
		if err != nil {
			return nil, err
		}
		samples = map[string]string{"vector": vectorsum.Sample(distances)}
	}
	read[key], err = json.Marshal(samples)
	return read, err
}

// measureSample gives the distances that could be computed. A call that fails leaves the transaction as it was.
func measureSample(ctx context.Context, conn *pgx.Conn, functions []uint32) ([][]byte, error) {
	if conn.PgConn().TxStatus() == 'I' {
		return callByID(ctx, conn, functions)
	}
	if _, err := conn.Exec(ctx, "SAVEPOINT sampling"); err != nil {
		return nil, err
	}
	distances, err := callByID(ctx, conn, functions)
	if err == nil {
		_, err = conn.Exec(ctx, "ROLLBACK TO sampling; RELEASE sampling")
	}
	return distances, err
}

// callByID calls each function for each pair. A name would not do: the owner of its schema could swap that for another.
func callByID(ctx context.Context, conn *pgx.Conn, functions []uint32) (results [][]byte, _ error) {
	wire, pairs := conn.PgConn(), vectorsum.Pairs()
	for _, id := range functions {
		for _, pair := range pairs {
			wire.Frontend().Send(&pgproto3.FunctionCall{Function: id, Arguments: pair[:], ResultFormatCode: pgx.BinaryFormatCode})
		}
	}
	if err := wire.Frontend().Flush(); err != nil {
		return nil, err
	}
	for waiting := len(functions) * len(pairs); waiting > 0; {
		message, err := wire.ReceiveMessage(ctx)
		if err != nil {
			_ = wire.Close(ctx) // Answers are still on their way.
			return nil, err
		}
		switch message := message.(type) {
		case *pgproto3.FunctionCallResponse:
			results = append(results, slices.Clone(message.Result))
		case *pgproto3.ReadyForQuery:
			waiting--
		}
	}
	return results, nil
}
