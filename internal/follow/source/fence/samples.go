package fence

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	sqlfuncs "github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// The reader only notes what the server computes. Each node compares that with its own results when it plans a query.

// libraryQuestion asks a server about its libraries.
type libraryQuestion struct {
	server catalog.Server
	// earlier has the samples from before, if they are of that server.
	earlier map[string]string
}

// libraryQuestion is nil if the answer cannot have changed. Any grant may let nodes call what they could not.
func (f *finding) libraryQuestion(server catalog.Server) *libraryQuestion {
	switch samples := f.before.Samples; {
	case f.foreign:
		return &libraryQuestion{server: server}
	case f.reloaded || f.describesAll() || slices.Contains(slices.Collect(maps.Values(samples)), catalog.Unsampled):
		return &libraryQuestion{server, samples}
	}
	return nil
}

// ask completes the settings with the samples and the word lists. conn is in no transaction.
func (q *libraryQuestion) ask(ctx context.Context, conn *pgx.Conn, settings fields) error {
	samples, err := sampleMath(ctx, conn, q.server, q.earlier)
	if err != nil {
		return err
	}
	if err := sampleDistances(ctx, conn, q.earlier, samples); err != nil {
		return err
	}
	settings["samples"] = asJSON(samples)
	return addWordLists(ctx, conn, settings)
}

// failsForGood reports whether the server has refused a call for another reason than a lock, a limit, a cancel or its own end.
func failsForGood(err error) bool {
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	return refused && refusal.SeverityUnlocalized == "ERROR" && !slices.Contains([]string{"40", "53", "55", "57"}, refusal.Code[:2])
}

// mathByServer has the digests of each catalog.Server that this process has asked, so that an audit does not ask again.
var mathByServer sync.Map

// sampleMath asks a server once, since it keeps the math library that it started with.
func sampleMath(ctx context.Context, conn *pgx.Conn, server catalog.Server, earlier map[string]string) (map[string]string, error) {
	if asked, found := mathByServer.Load(server); found {
		earlier = asked.(map[string]string)
	}
	known := earlier[libm.SampleName("sin")] // One query takes them all.
	if known == "" || known == catalog.Unsampled {
		var err error
		if earlier, err = askMath(ctx, conn); err != nil {
			return nil, err
		}
		mathByServer.Store(server, earlier)
	}
	digests := map[string]string{}
	for _, function := range libm.Sampled() {
		if name := libm.SampleName(function); earlier[name] != "" { // An older release lacks some functions.
			digests[name] = earlier[name]
		}
	}
	return digests, nil
}

func askMath(ctx context.Context, conn *pgx.Conn) (map[string]string, error) {
	release, err := readRelease(ctx, conn)
	if err != nil {
		return nil, err
	}
	digests := map[string]string{}
	if err = conn.QueryRow(ctx, libm.SampleSQL(release), pgx.QueryExecModeExec).Scan(&digests); !failsForGood(err) {
		return digests, err
	}
	for _, function := range libm.Sampled() {
		digests[libm.SampleName(function)] = catalog.Unsampled
	}
	return digests, nil
}

// sampledFunction is a row of sampled.sql.
type sampledFunction struct {
	Sample string
	ID     uint32
}

// measurement has the calls of one sample that have yet to be made, and what the others gave.
type measurement struct {
	sqlfuncs.Sample
	calls   []pgproto3.FunctionCall
	results [][]byte
	failure error
}

// sampleDistances adds the samples of points and of the extensions that are installed. It takes three round trips.
// Functions are called by OID, since the owner of a name's schema could swap that for another.
func sampleDistances(ctx context.Context, conn *pgx.Conn, earlier, samples map[string]string) error {
	functions, err := findSampled(ctx, conn)
	if err != nil {
		return err
	}
	var measurements []*measurement
	for _, sample := range sqlfuncs.Samples() {
		ids := functions[sample.Name]
		if slices.Contains(ids, 0) {
			samples[sample.Name] = catalog.Unsampled
		} else if len(ids) > 0 {
			measurements = append(measurements, newMeasurement(sample, ids))
		}
	}
	// A first call goes ahead, since each of the others would fail as it does, perhaps after a wait for a lock.
	for _, most := range []int{1, math.MaxInt} {
		if err := measure(ctx, conn.PgConn(), measurements, most); err != nil {
			return err
		}
	}
	for _, m := range measurements {
		switch {
		case m.failure == nil:
			samples[m.Name] = m.Digest(m.results)
		case failsForGood(m.failure):
			samples[m.Name] = catalog.Unsampled
		case earlier[m.Name] != "": // PostGIS reads a table, and a lock on that must not hold up the fence.
			samples[m.Name] = earlier[m.Name]
		default:
			return m.failure
		}
	}
	return nil
}

func findSampled(ctx context.Context, conn *pgx.Conn) (map[string][]uint32, error) {
	var wanted []map[string]string
	for _, sample := range sqlfuncs.Samples() {
		for _, name := range sample.Functions {
			wanted = append(wanted, map[string]string{"sample": sample.Name, "extension": sample.Extension, "name": name, "takes": sample.Takes})
		}
	}
	var found []sampledFunction
	err := conn.QueryRow(ctx, sampledSQL, pgx.QueryExecModeExec, string(asJSON(wanted))).Scan(&found)
	ids := map[string][]uint32{}
	for _, f := range found {
		ids[f.Sample] = append(ids[f.Sample], f.ID)
	}
	return ids, err
}

func newMeasurement(sample sqlfuncs.Sample, ids []uint32) *measurement {
	m := &measurement{Sample: sample}
	for _, id := range ids {
		for _, args := range sample.Calls() {
			m.calls = append(m.calls, pgproto3.FunctionCall{Function: id, Arguments: args, ResultFormatCode: pgx.BinaryFormatCode})
		}
	}
	return m
}

// measure makes up to so many calls of each. It sends them while it reads their answers, since neither need fit in a socket's buffer.
func measure(ctx context.Context, wire *pgconn.PgConn, measurements []*measurement, most int) (err error) {
	var encoded []byte
	for _, m := range measurements {
		for _, call := range m.calls[:min(most, len(m.calls))] {
			if encoded, err = call.Encode(encoded); err != nil {
				return err
			}
		}
	}
	var sending sync.WaitGroup
	defer sending.Wait()
	socket := wire.Conn()
	sending.Go(func() { _, _ = socket.Write(encoded) }) // Reading then fails too.
	for _, m := range measurements {
		if err := m.receive(ctx, wire, min(most, len(m.calls))); err != nil {
			_ = socket.Close() // Calls and answers are still on their way.
			_ = wire.Close(ctx)
			return err
		}
	}
	return nil
}

func (m *measurement) receive(ctx context.Context, wire *pgconn.PgConn, waiting int) error {
	for m.calls = m.calls[waiting:]; waiting > 0; {
		message, err := wire.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.FunctionCallResponse:
			m.results = append(m.results, slices.Clone(message.Result))
		case *pgproto3.ErrorResponse:
			m.failure, m.calls = pgconn.ErrorResponseToPgError(message), nil
		case *pgproto3.ReadyForQuery:
			waiting--
		}
	}
	return nil
}
