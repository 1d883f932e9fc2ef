package audit

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/fanlight/fanlight/client"
	"github.com/fanlight/fanlight/internal/base/dburl"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const (
	// A connection mostly waits for round trips, so there are more than cores, if there is enough to ask.
	maxPrimaryConnections  = 48
	questionsPerConnection = 500
	// asOfSample is how many steps the stand-in is asked about. They are drawn from the latest
	// asOfSpanMicros of the run, which it still remembers.
	asOfSample     = 2000
	asOfSpanMicros = 20_000_000
)

// troubleClasses are those of SQLSTATEs that come from the primary's state and not from a query: a rollback,
// too few resources, a lock, a cancellation, a system error and a snapshot that is too old.
var troubleClasses = []string{"40", "53", "55", "57", "58", "72"}

// question asks the primary for its own answer at a step.
type question struct {
	judge *judge
	step  int
	// past is set if the answer must be as of the step's position, rather than the present.
	past bool

	// differs is set if the answer is not the client's word for word. Only then is it kept.
	differs bool
	answer  answer
	// unanswered is set if the primary failed for a reason of its own, which says nothing of the result.
	unanswered bool
}

// finalQuestions asks about every final result.
func finalQuestions(judges []*judge) (questions []question) {
	for _, j := range judges {
		if last := len(j.track.Steps) - 1; j.track.Steps[last].Kind == Final {
			questions = append(questions, question{judge: j, step: last})
		}
	}
	return questions
}

// pastQuestions asks about a sample of the latest updates.
func pastQuestions(judges []*judge, lastCommitMicros int64) (questions []question) {
	for _, j := range judges {
		for i, step := range j.track.Steps {
			if step.Kind == Update && step.CommitMicros > lastCommitMicros-asOfSpanMicros {
				questions = append(questions, question{judge: j, step: i, past: true})
			}
		}
	}
	rand.Shuffle(len(questions), func(a, b int) { questions[a], questions[b] = questions[b], questions[a] })
	return slices.Clone(questions[:min(len(questions), asOfSample)])
}

// askPrimary has the primary answer each question as that user, enforcing its policies itself.
func askPrimary(ctx context.Context, db string, questions []question) error {
	pooled, err := dburl.Parse(db)
	if err != nil {
		return err
	}
	config := &pooled.ConnConfig.Config
	// The database's zone and order of dates stay, since queries depend on them.
	dburl.SetAtLogin(config, map[string]string{"DateStyle": "ISO", "IntervalStyle": "postgres", "extra_float_digits": "3", "bytea_output": "hex"})
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(len(questions)/questionsPerConnection+1, maxPrimaryConnections) {
		group.Go(func() error {
			conn, err := pgconn.ConnectConfig(ctx, config)
			if err != nil {
				return err
			}
			defer conn.Close(ctx)
			for i := next.Add(1) - 1; i < int64(len(questions)) && err == nil; i = next.Add(1) - 1 {
				err = questions[i].ask(ctx, conn)
			}
			return err
		})
	}
	return group.Wait()
}

// ask sends one batch, which is one transaction, so the settings end with it.
func (q *question) ask(ctx context.Context, conn *pgconn.PgConn) error {
	record, track := q.judge.record, q.judge.track
	var batch pgconn.Batch
	set := func(name, setting string) {
		batch.ExecParams("SELECT set_config($1, $2, true)", [][]byte{[]byte(name), []byte(setting)}, nil, nil, nil)
	}
	if q.past {
		set("fanlight.as_of", track.Steps[q.step].Position.String())
	}
	set("request.jwt.claims", record.Claims)
	set("role", record.Role)
	params := make([][]byte, len(track.Params))
	for i, param := range track.Params {
		if !param.Null {
			params[i] = []byte(param.Text)
		}
	}
	batch.ExecParams(track.SQL, params, nil, nil, nil)
	results, err := conn.ExecBatch(ctx, &batch).ReadAll()
	var got answer
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && cmp.Or(failure.SeverityUnlocalized, failure.Severity) == "ERROR" {
		got.code = sqlerr.Code(failure.Code)
		if slices.Contains(troubleClasses, failure.Code[:min(len(failure.Code), 2)]) {
			q.unanswered = true
			return nil
		}
	} else if err != nil {
		return err
	} else {
		got.rows = rowsOf(results[len(results)-1])
	}
	if q.differs = !got.equal(track.answer(q.step)); q.differs {
		q.answer = got
	}
	return nil
}

// inUTC writes a value of a type as the wire has it.
func inUTC(typeOID uint32, text string) string {
	instant := value.Of(value.BaseTimestampTZ)
	for _, t := range []value.Type{instant, instant.ArrayOf()} {
		if t.OID() != typeOID {
			continue
		}
		if v, err := value.Parse(t, text); err == nil {
			return v.String()
		}
	}
	return text
}

func rowsOf(result *pgconn.Result) []Row {
	rows := make([]Row, len(result.Rows))
	for i, cells := range result.Rows {
		var text []byte
		for column, cell := range cells {
			text = appendCell(text, client.Cell{Text: inUTC(result.FieldDescriptions[column].DataTypeOID, string(cell)), Null: cell == nil})
		}
		rows[i] = Row(text)
	}
	return rows
}
