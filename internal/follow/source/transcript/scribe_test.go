package transcript

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/follow/source/queue"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const otherFile = 1 << 20

// simulated is a transaction of a server with two published tables. One gets a new file with each migration, and the other has otherFile.
type simulated struct {
	id, rows uint32
	migrates bool
	// logged is set from its commit record until snapshots see it.
	logged bool
}

// server is ahead of its log's reader, and of the descriptions that are on their way.
type server struct {
	random    *rand.Rand
	next      uint32
	running   []*simulated
	file      uint32
	seenFile  uint32
	log       []func(*Scribe)
	at        lsn.Position
	described []*tables
	// rows has the number that each commit has written.
	rows map[lsn.Position]uint32
}

func (s *server) describe() {
	d := &description{Next: s.next, UnseenFrom: s.next, Listed: true, Tables: []describedTable{{ID: 7, File: s.seenFile, Plain: true}, {ID: 8, File: otherFile, Plain: true}}}
	for _, t := range s.running {
		d.Unseen = append(d.Unseen, t.id)
	}
	s.described = append(s.described, newTables(d))
}

func (s *server) step() {
	migrating := slices.ContainsFunc(s.running, func(t *simulated) bool { return t.migrates })
	i := s.random.IntN(len(s.running) + 1)
	if i == len(s.running) {
		if len(s.running) < 4 {
			s.running, s.next = append(s.running, &simulated{id: s.next}), s.next+1
		}
		return
	}
	switch t, choice := s.running[i], s.random.IntN(40); {
	case t.logged:
		s.running = slices.Delete(s.running, i, i+1)
		if t.migrates {
			s.seenFile = s.file
		}
	case choice == 0 && !migrating:
		t.migrates = true
		s.log = append(s.log, func(scribe *Scribe) { scribe.WroteCatalog(physical.CatalogWrite{Transaction: t.id, File: 6106}) })
	case choice < 20:
		w := physical.Write{Transaction: t.id, File: physical.File{Number: []uint32{s.file, otherFile}[choice%2]}, New: []byte{0, 0, 0, 0, 24, 0}}
		s.log, t.rows = append(s.log, func(scribe *Scribe) { scribe.Write(&w) }), t.rows+1
	default:
		e := physical.Ending{Transaction: t.id, Committed: true, Start: s.at, End: s.at + 1}
		s.log, t.logged, s.at, s.rows[e.End] = append(s.log, func(scribe *Scribe) { scribe.End(&e); scribe.Pause(e.End, physical.Arrival{}) }), true, e.End, t.rows
		if t.migrates {
			s.file++
		}
	}
}

// A row in a file that the scribe does not know would be missing from its commit, or that commit from the merge.
func TestAScribeTakesOnlyWhatADescriptionHasHeldFor(t *testing.T) {
	const messageBytes = 8
	taken := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := &server{random: random, next: -uint32(random.IntN(200)), file: 1, seenFile: 1, rows: map[lsn.Position]uint32{}}
		merge := NewMerge(queue.New[*decode.Commit](), nil) // It passes nothing, so all commits wait in it.
		scribe := newScribe(merge, decode.NewDecoder(0, &catalog.Catalog{Stamp: &catalog.Stamp{}}, nil), nil, 16<<20)
		for range 3000 {
			switch choice := random.IntN(20); {
			case choice < 9:
				s.step()
			case choice < 18 && len(s.log) > 0:
				s.log[0](scribe)
				s.log = s.log[1:]
			case choice == 18 && len(s.described) == 0 && s.at > 0:
				if s.describe(); random.IntN(2) == 0 { // Only its snapshot is taken.
					scribe.surveyor.seen.Store(&snapshot{s.next, s.described[0].Unseen})
					s.described = nil
				}
			case choice == 19 && len(s.described) > 0:
				scribe.surveyor.found.Store(s.described[0])
				s.described = nil
			}
		}
		for _, c := range merge.waiting {
			missed := false
			for at := c.after + 1; at < c.Position; at++ {
				missed = missed || s.rows[at] > 0
			}
			taken++
			if missed || c.Bytes() != messageBytes*int(s.rows[c.Position]) {
				t.Fatalf("seed %d: the commit at %d follows %d with %d bytes, and has %d rows", seed, c.Position, c.after, c.Bytes(), s.rows[c.Position])
			}
		}
	}
	if taken < 400*20 {
		t.Errorf("only %d commits were transcribed", taken)
	}
}

// No description is made beside a forgotten transaction, or while the sender waits for standbys.
func TestAScribeWithoutADescriptionForgetsChanges(t *testing.T) {
	const forgotten = 5
	scribe := newScribe(NewMerge(queue.New[*decode.Commit](), nil), nil, nil, 16<<20)
	for id := uint32(forgotten + 1); id < 1000; id++ {
		scribe.WroteCatalog(physical.CatalogWrite{Transaction: id, File: 6106})
		scribe.End(&physical.Ending{Transaction: id, Committed: true})
		scribe.surveyor.seen.Store(&snapshot{id, []uint32{forgotten}})
		scribe.Pause(0, physical.Arrival{})
	}
	if n := len(scribe.changes.unseen); n != 1 {
		t.Errorf("it keeps %d", n)
	}
}
