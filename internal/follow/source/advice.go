package source

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// board has what an operator should know, as sentences with a cause and a remedy. Each topic has one writer.
type board struct {
	mu     sync.Mutex
	topics map[string][]string
}

// post replaces a topic's sentences, and logs those that are new. So they must not hold figures that keep changing.
func (b *board) post(topic string, sentences ...string) {
	before := b.show(topic, sentences...)
	for _, sentence := range sentences {
		if !slices.Contains(before, sentence) {
			slog.Warn(sentence)
		}
	}
}

// show is post without the log.
func (b *board) show(topic string, sentences ...string) (before []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.topics == nil {
		b.topics = map[string][]string{}
	}
	before, b.topics[topic] = b.topics[topic], sentences
	return before
}

func (b *board) read() (sentences []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, topic := range slices.Sorted(maps.Keys(b.topics)) {
		sentences = append(sentences, b.topics[topic]...)
	}
	return sentences
}

// Waits says what holds up results on the database's side, or is about to, while this node copies the tables or reads the log.
func (s *Source) Waits() []string { return s.waits.read() }

// Notes says what a failover would cost and how to avoid that, while this node reads the log.
func (s *Source) Notes() []string { return s.notes.read() }
