package polling

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

var seed = maphash.MakeSeed()

// subscriber is one live query of one connection.
type subscriber struct {
	session *session
	place   int
	// values are the session variables, and then the query's parameters.
	values []string
	// sent is the hash of the last result, once answered is set.
	sent     uint64
	answered bool
}

// batch is the subscribers that one run of a statement answers. One poller at a time runs it.
type batch struct {
	statement string

	mutex       sync.Mutex
	subscribers []*subscriber
	// arrays are the statement's parameters, or nil if the subscribers have changed since.
	arrays  [][]byte
	retired bool
}

// add reports false if the batch has no room.
func (b *batch) add(s *subscriber, size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.retired || len(b.subscribers) >= size {
		return false
	}
	b.subscribers, b.arrays = append(b.subscribers, s), nil
	return true
}

// retire closes the batch for good, and reports true, if it is empty.
func (b *batch) retire() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retired = len(b.subscribers) == 0
	return b.retired
}

// members drops the subscribers who have gone, and gives the others with their parameters.
func (b *batch) members(types *pgtype.Map) ([]*subscriber, [][]byte, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	before := len(b.subscribers)
	b.subscribers = slices.DeleteFunc(b.subscribers, func(s *subscriber) bool { return s.session.gone.Load() })
	if len(b.subscribers) == 0 || b.arrays != nil && len(b.subscribers) == before {
		return b.subscribers, b.arrays, nil
	}
	b.arrays = nil
	for i := range b.subscribers[0].values {
		var column []string
		for _, s := range b.subscribers {
			column = append(column, s.values[i])
		}
		array, err := types.Encode(pgtype.TextArrayOID, pgtype.TextFormatCode, column, nil)
		if err != nil {
			return nil, nil, err
		}
		b.arrays = append(b.arrays, array)
	}
	return b.subscribers, b.arrays, nil
}

// poller runs batches on one connection.
type poller struct {
	conn    *pgx.Conn
	columns []pgconn.FieldDescription
	// result is one subscriber's cells so far, each after its length. NULL's length is -1.
	result []byte
}

// poll runs a batch and sends the results that changed.
//
// Rows come in binary, and only those of a changed result are decoded. That costs the database
// less than building JSON for every result, as Hasura has it do.
func (p *poller) poll(ctx context.Context, b *batch) error {
	subscribers, arrays, err := b.members(p.conn.TypeMap())
	if err != nil || len(subscribers) == 0 {
		return err
	}
	prepared, err := p.conn.Prepare(ctx, b.statement, b.statement)
	if err != nil {
		return err
	}
	p.columns = prepared.Fields[1:]
	rows := p.conn.PgConn().ExecPrepared(ctx, prepared.Name, arrays, nil, []int16{pgtype.BinaryFormatCode})
	done := 0
	finishBefore := func(place int) (err error) {
		for ; done < place && err == nil; done++ {
			err = p.finish(subscribers[done])
		}
		return err
	}
	for rows.NextRow() {
		cells := rows.Values()
		if err := finishBefore(int(binary.BigEndian.Uint64(cells[0])) - 1); err != nil {
			return err
		}
		for _, cell := range cells[1:] {
			length := int32(len(cell))
			if cell == nil {
				length = -1
			}
			p.result = append(binary.BigEndian.AppendUint32(p.result, uint32(length)), cell...)
		}
	}
	if _, err := rows.Close(); err != nil {
		return err
	}
	return finishBefore(len(subscribers))
}

// finish sends the result that has been gathered, unless the subscriber has it already.
func (p *poller) finish(s *subscriber) error {
	result, hash := p.result, maphash.Bytes(seed, p.result)
	p.result = p.result[:0]
	if s.answered && s.sent == hash {
		return nil
	}
	s.answered, s.sent = true, hash
	rows, err := p.decode(result)
	if err != nil {
		return err
	}
	message, err := json.Marshal(Result[[][]any]{Place: s.place, Rows: rows})
	if err == nil {
		s.session.send(message)
	}
	return err
}

func (p *poller) decode(result []byte) ([][]any, error) {
	rows, types := [][]any{}, p.conn.TypeMap()
	for len(result) > 0 {
		row := make([]any, len(p.columns))
		for i, column := range p.columns {
			length := int32(binary.BigEndian.Uint32(result))
			result = result[4:]
			if length < 0 {
				continue
			}
			if err := types.Scan(column.DataTypeOID, pgtype.BinaryFormatCode, result[:length], &row[i]); err != nil {
				return nil, err
			}
			result = result[length:]
		}
		rows = append(rows, row)
	}
	return rows, nil
}
