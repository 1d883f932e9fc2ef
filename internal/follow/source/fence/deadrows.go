package fence

import (
	"context"
	"maps"
	"reflect"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// deadRowSearch finds what may have come and gone since a stamp. It runs inside the transaction that read the versions,
// so whatever that cannot see is a dead row.
type deadRowSearch struct {
	stamp *catalog.Stamp
	// changed is how the versions differ from the stamp.
	changed changes
	// These are as sql/deadrows.sql takes them.
	tables         []uint32
	stirred, words []string
	counted        buried
	// confirmed is what an earlier search ended with, if any. A scan that finds just that is not repeated.
	confirmed map[string]changes

	// byCatalog is what the last scan found, and slots is from after that.
	byCatalog map[string]changes
	slots     slots
	explained map[string]bool
}

// ask has a batch scan once. That also counts the dead rows that nobody needs, and clears them for the next.
func (s *deadRowSearch) ask(b *batch) {
	byCatalog := map[string]changes{}
	var in, kind, name string
	b.Queue(deadRowsSQL, s.tables, s.stirred, append([]string{}, s.counted.places()...), s.words).Query(forEach([]any{&in, &kind, &name}, func() {
		if byCatalog[in] == nil {
			byCatalog[in] = changes{}
		}
		byCatalog[in].add(kind, name)
	}))
	s.byCatalog = byCatalog
	s.slots.ask(b)
}

// finish follows the batch of ask, and gives the outcome by catalog.
func (s *deadRowSearch) finish(ctx context.Context, conn *pgx.Conn) (map[string]changes, error) {
	var b batch
	s.explained = map[string]bool{}
	for repeated := false; ; {
		s.askExplanations(&b)
		// A counted dead row counts only if it is still kept after the scan.
		if kept := s.counted.kept(s.slots); len(kept.places()) != len(s.counted.places()) {
			s.counted, repeated = kept, false
			s.ask(&b)
		} else if len(s.byCatalog) > 0 && !repeated && !reflect.DeepEqual(s.byCatalog, s.confirmed) {
			repeated = true
			s.ask(&b)
		}
		if b.Len() == 0 {
			break
		}
		if err := b.send(ctx, conn); err != nil {
			return nil, err
		}
	}
	s.confirmed = maps.Clone(s.byCatalog)
	maps.DeleteFunc(s.byCatalog, func(in string, _ changes) bool { return s.explained[in] })
	return s.byCatalog, nil
}

func (s *deadRowSearch) askExplanations(b *batch) {
	for in := range s.byCatalog {
		if _, asked := s.explained[in]; !asked {
			s.explained[in] = false
			askExplained(b, s.stamp, s.changed, in, func() { s.explained[in] = true })
		}
	}
}

// deadRows makes a whole search.
func (w *watch) deadRows(ctx context.Context, stamp *catalog.Stamp, changed changes, tables []uint32, stirred, words []string) (map[string]changes, error) {
	s := &deadRowSearch{stamp: stamp, changed: changed, tables: tables, stirred: stirred, words: words, counted: stamp.Buried}
	var b batch
	s.ask(&b)
	if err := b.send(ctx, w.conn); err != nil {
		return nil, err
	}
	return s.finish(ctx, w.conn)
}
