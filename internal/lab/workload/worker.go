package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const (
	serializationFailure sqlerr.Code = "40001"
	deadlockDetected     sqlerr.Code = "40P01"

	maxTries       = 10
	reconnectPause = 100 * time.Millisecond
)

// worker runs transactions one at a time on a session, which it opens again if it breaks.
type worker struct {
	writer       *Writer
	transactions []*transaction
	totalWeight  float64
	random       *rand.Rand
	variables    []number
	session      *session
	unwatch      func() bool
}

func (w *Writer) newWorker(s *session, transactions []*transaction, stream uint64) *worker {
	k := &worker{writer: w, transactions: transactions, random: rand.New(rand.NewPCG(w.config.Seed, stream))}
	for _, t := range transactions {
		k.totalWeight += t.Weight
	}
	if s != nil {
		k.adopt(s)
	}
	return k
}

func (k *worker) adopt(s *session) {
	k.session, k.unwatch = s, context.AfterFunc(k.writer.running, s.close)
}

func (k *worker) disconnect() {
	if k.session != nil {
		k.unwatch()
		_ = k.session.conn.Close(context.Background())
		k.session = nil
	}
}

// connect waits until there is a session. It reports false if the writer stops first.
func (k *worker) connect() bool {
	for k.session == nil && k.writer.stopping.Err() == nil {
		if s, err := openSession(k.writer.stopping, k.writer.config.DB, k.transactions); err == nil {
			k.adopt(s)
		} else {
			time.Sleep(reconnectPause)
		}
	}
	return k.session != nil
}

func (k *worker) pick() *transaction {
	point := k.random.Float64() * k.totalWeight
	for _, t := range k.transactions {
		if point -= t.Weight; point < 0 {
			return t
		}
	}
	return k.transactions[0]
}

// run reports whether the transaction committed.
func (k *worker) run(t *transaction) bool {
	if !k.connect() {
		return false
	}
	var err error
	if k.variables, err = t.script.draw(k.random, k.variables); err != nil {
		k.writer.fail(t, err)
		return false
	}
	for try, sent := 1, time.Now(); ; try++ {
		err := k.session.run(t.script, k.variables)
		switch code := codeOf(err); {
		case err == nil:
			k.writer.confirm(t, sent)
			return true
		case (code == serializationFailure || code == deadlockDetected) && try < maxTries:
			k.writer.retried.Add(1)
			continue
		case code == "":
			k.disconnect()
		}
		k.writer.fail(t, err)
		return false
	}
}
