package checker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/client"
)

const (
	// attemptTimeout gives up on a connection that a partition or a power cut left silent.
	attemptTimeout = 15 * time.Second
	retryPause     = 50 * time.Millisecond
)

// writer commits one lane's transactions, one at a time, and learns the outcome of each even if
// the database fails meanwhile.
type writer struct {
	run    *Run
	lane   int
	random *rand.Rand
	conn   *pgconn.PgConn
	// eras has the lane's ledger in each era so far.
	eras []ledger
	// attempts are the transactions that were sent as the next commit and got no answer, by nonce.
	attempts map[int64]state
	// reached is the position of the last commit, for other goroutines.
	reached atomic.Uint64
	count   atomic.Int64
}

func (w *writer) ledger() *ledger { return &w.eras[len(w.eras)-1] }

// write commits until stop is closed, and then leaves no outcome unknown.
func (w *writer) write(ctx context.Context, period time.Duration, stop <-chan struct{}) error {
	defer w.disconnect()
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return w.commit(ctx)
		case <-ticker.C:
		}
		if err := w.commit(ctx); err != nil {
			return err
		}
	}
}

// commit tries until the ledger has grown, or ctx ends.
func (w *writer) commit(ctx context.Context) error {
	for {
		err := w.attempt(ctx)
		if err == nil {
			return nil
		}
		w.disconnect()
		select {
		case <-ctx.Done():
			return fmt.Errorf("lane %d cannot commit: %w", w.lane, err)
		case <-time.After(retryPause):
		}
	}
}

func (w *writer) attempt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if w.conn == nil {
		if err := w.connect(ctx); err != nil {
			return err
		}
	}
	next, before := first(), (*state)(nil)
	if l := *w.ledger(); len(l) > 0 {
		before = &l[len(l)-1].state
		next = before.next(w.random)
	}
	next.nonce = rand.Int64()
	w.attempts[next.nonce] = next
	_, position, err := w.run.execAt(ctx, w.conn, next.transaction(w.lane, before))
	if err != nil {
		return err
	}
	w.confirm(next, position)
	return nil
}

func (w *writer) confirm(s state, by client.Position) {
	*w.ledger() = append(*w.ledger(), commit{state: s, by: by, confirmed: time.Now()})
	clear(w.attempts)
	w.reached.Store(uint64(by))
	w.count.Add(1)
}

// execAt runs statements and then reads the database's position. It returns the first statement's rows.
func (r *Run) execAt(ctx context.Context, conn *pgconn.PgConn, sql string) ([][][]byte, client.Position, error) {
	results, err := conn.Exec(ctx, r.qualify(sql)+"SELECT pg_current_wal_lsn()").ReadAll()
	if err != nil {
		return nil, 0, err
	}
	position, err := client.ParsePosition(string(results[len(results)-1].Rows[0][0]))
	return results[0].Rows, position, err
}

// journalEntry identifies a commit that a database holds.
type journalEntry struct {
	number int
	nonce  int64
}

// lastEntry reads a lane's last commit, with the number -1 if there is none, and the database's position.
func (r *Run) lastEntry(ctx context.Context, conn *pgconn.PgConn, lane int) (journalEntry, client.Position, error) {
	rows, position, err := r.execAt(ctx, conn, fmt.Sprintf("SELECT number, nonce FROM @.journal WHERE lane = %d ORDER BY number DESC LIMIT 1;", lane))
	if err != nil || len(rows) == 0 {
		return journalEntry{number: -1}, position, err
	}
	number, numberErr := strconv.Atoi(string(rows[0][0]))
	nonce, nonceErr := strconv.ParseInt(string(rows[0][1]), 10, 64)
	return journalEntry{number, nonce}, position, errors.Join(numberErr, nonceErr)
}

// connect brings the ledger in line with what the database holds, and reports what it has lost.
func (w *writer) connect(ctx context.Context) (err error) {
	if w.conn, err = pgconn.Connect(ctx, w.run.config.DB); err != nil {
		return err
	}
	last, position, err := w.run.lastEntry(ctx, w.conn, w.lane)
	if err != nil {
		return err
	}
	restores := w.run.endedEras()[len(w.eras)-1:]
	for _, lasts := range restores {
		w.endEra(lasts[w.lane])
	}
	l := w.ledger()
	if last.number >= len(*l) {
		s, sent := w.attempts[last.nonce]
		if !sent {
			return fmt.Errorf("the database holds commit %d, which the writer did not send", last.number)
		}
		w.confirm(s, position)
		return nil
	}
	if len(restores) == 0 {
		w.reportLost(last)
	}
	*l = (*l)[:last.number+1]
	if last.number >= 0 {
		// A restored database uses its later positions again.
		(*l)[last.number].by = min((*l)[last.number].by, position)
	}
	return nil
}

func (w *writer) reportLost(last journalEntry) {
	if lost := len(*w.ledger()) - 1 - last.number; lost > 0 {
		w.run.report(Durable, "lane %d: the database lost the %d confirmed commits after number %d", w.lane, lost, last.number)
	}
}

// endEra starts the next era's ledger. If the era's last durable commit got no answer, a client may
// have seen it. None is late without it, since the nodes may never have been sent it.
func (w *writer) endEra(last journalEntry) {
	w.reportLost(last)
	next := slices.Clone(*w.ledger())
	if s, unanswered := w.attempts[last.nonce]; unanswered {
		*w.ledger() = append(*w.ledger(), commit{state: s, by: math.MaxUint64, confirmed: time.Now().AddDate(1, 0, 0)})
	}
	w.eras = append(w.eras, next)
}

func (w *writer) disconnect() {
	if w.conn != nil {
		_ = w.conn.Conn().Close() // Saying goodbye could wait for a paused database.
		w.conn = nil
	}
}
