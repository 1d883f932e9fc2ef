package fence

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	sqlfuncs "github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/vectorsum"
)

// measuresSQL finds, by extension, the functions that a sample calls, if only a superuser can change them. pgvector's are in the order of package vectorsum.
const measuresSQL = `SELECT jsonb_object_agg(extname, functions) FROM (SELECT extname, jsonb_agg(p.oid::int8 ORDER BY place) AS functions
	FROM (VALUES (1, 'vector', 'inner_product', 'vector'), (2, 'vector', 'l2_distance', 'vector'), (3, 'vector', 'cosine_distance', 'vector'),
		(1, 'postgis', 'st_distance', 'geometry')) measures (place, origin, name, takes)
	JOIN pg_proc p ON proname = measures.name::name JOIN pg_type t ON t.oid = proargtypes[0] AND typname = takes::name
	JOIN pg_language l ON l.oid = prolang AND lanname = 'c' JOIN pg_roles r ON r.oid = proowner AND rolsuper
	JOIN pg_depend d ON classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e' JOIN pg_extension e ON e.oid = refobjid AND extname = origin::name
	GROUP BY extname) found`

// samplers says how many functions each extension's sample calls, with what, and what it makes of their results.
var samplers = map[string]struct {
	functions int
	pairs     func() [][2][]byte
	sample    func(distances [][]byte) string
}{
	"vector":  {vectorsum.Measures, vectorsum.Pairs, vectorsum.Sample},
	"postgis": {1, sqlfuncs.PlanePairs, sqlfuncs.PlaneSample},
}

// describeSettings reads the settings, and samples the distances of pgvector and PostGIS.
func describeSettings(ctx context.Context, conn *pgx.Conn) (fields, error) {
	const key = "samples"
	read, err := readFields(ctx, conn, "SELECT ("+settingsSQL+") || jsonb_build_object('"+key+"', ("+measuresSQL+"))")
	if err != nil {
		return nil, err
	}
	var functions map[string][]uint32
	if err := json.Unmarshal(read[key], &functions); err != nil {
		return nil, err
	}
	var samples map[string]string
	for extension, sampler := range samplers {
		if len(functions[extension]) != sampler.functions {
			continue
		}
		distances, err := measureSample(ctx, conn, functions[extension], sampler.pairs())
		if err != nil {
			return nil, err
		}
		if sample := sampler.sample(distances); sample != "" {
			if samples == nil {
				samples = map[string]string{}
			}
			samples[extension] = sample
		}
	}
	read[key], err = json.Marshal(samples)
	return read, err
}

// measureSample gives the distances that could be computed. A call that fails leaves the transaction as it was.
func measureSample(ctx context.Context, conn *pgx.Conn, functions []uint32, pairs [][2][]byte) ([][]byte, error) {
	if conn.PgConn().TxStatus() == 'I' {
		return callByID(ctx, conn, functions, pairs)
	}
	if _, err := conn.Exec(ctx, "SAVEPOINT sampling"); err != nil {
		return nil, err
	}
	distances, err := callByID(ctx, conn, functions, pairs)
	if err == nil {
		_, err = conn.Exec(ctx, "ROLLBACK TO sampling; RELEASE sampling")
	}
	return distances, err
}

// callByID calls each function for each pair. A name would not do: the owner of its schema could swap that for another.
func callByID(ctx context.Context, conn *pgx.Conn, functions []uint32, pairs [][2][]byte) (results [][]byte, _ error) {
	wire := conn.PgConn()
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
