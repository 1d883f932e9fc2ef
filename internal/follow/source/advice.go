package source

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/sqlstate"
)

// board has what an operator should know, as sentences with a cause and a remedy. Each topic has one writer.
type board struct {
	mu     sync.Mutex
	topics map[string][]string
}

// post replaces a topic's sentences, and logs those that are new. So they must not hold figures that keep changing.
func (b *board) post(topic string, sentences ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, sentence := range sentences {
		if !slices.Contains(b.topics[topic], sentence) {
			slog.Warn(sentence)
		}
	}
	if b.topics == nil {
		b.topics = map[string][]string{}
	}
	b.topics[topic] = sentences
}

func (b *board) read() (sentences []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, topic := range slices.Sorted(maps.Keys(b.topics)) {
		sentences = append(sentences, b.topics[topic]...)
	}
	return sentences
}

// Waits says what holds up results on the database's side, while this node copies the tables or reads the log.
func (s *Source) Waits() []string {
	waits := append(s.waits.read(), s.copies.report(time.Now())...)
	if r := s.refusal.Load(); r != nil && r.last.Sub(r.first) >= explainAfter && time.Since(r.last) < refusalLasts {
		waits = append(waits, "The database keeps refusing this node as the reader: "+r.text)
	}
	return waits
}

// refusalLasts is longer than a node waits for its next turn as the reader.
const refusalLasts = 15 * time.Second

// refusal is the database's answer to each copy or stream since the last that worked.
type refusal struct {
	text        string
	first, last time.Time
}

// noteOutcome takes the error of a copy or a stream, or nil when it has given something, and returns that.
func (s *Source) noteOutcome(err error) error {
	switch before := s.refusal.Load(); {
	case err == nil && before != nil:
		s.refusal.Store(nil)
	case err != nil && (sqlstate.StatementFailed(err) || errors.Is(err, ErrUnprepared)):
		now := time.Now()
		r := &refusal{text: err.Error(), first: now, last: now}
		if before != nil {
			r.first = before.first
		}
		s.refusal.Store(r)
	}
	return err
}

// unwitnessedAfter is longer than a new witness takes, unless it keeps failing.
const unwitnessedAfter = 3 * time.Second

// Notes says what a failover or the lack of a witness costs and how to avoid that, while this node reads the log.
func (s *Source) Notes() []string {
	notes := s.notes.read()
	if reason := s.conns.Lookout.Unwitnessed(unwitnessedAfter); reason != nil {
		notes = append(notes, "The reader does not follow the physical log ("+reason.Error()+"), so "+setup.WithoutPhysicalLog+".")
	}
	return notes
}
