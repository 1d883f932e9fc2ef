package replica

import (
	"time"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/tables/store"
)

const (
	// The cold rows of about pieceOps ops share one wait for the disk.
	pieceOps = 256
	// The applier is starved if it waits for those during all but one part in spareShare of starvedAfter.
	starvedAfter, spareShare = 10 * time.Second, 5
)

// applyReadingAhead reads the cold rows of later entries while it applies earlier ones.
func (a *Applier) applyReadingAhead(tables *store.Store, entries []*entry.Entry, apply func([]*entry.Entry) error) error {
	pieces := inPieces(entries)
	reads := make([]chan func() int, 0, len(pieces))
	var err error
	for i := 0; i < len(reads) || i < len(pieces) && err == nil; i++ { // Even after an error, each read must be ended.
		began := time.Now()
		for err == nil && len(reads) < min(i+store.MaxReadsAhead, len(pieces)) {
			read, piece := make(chan func() int, 1), pieces[len(reads)]
			reads = append(reads, read)
			if len(pieces) == 1 {
				read <- tables.ReadAhead(piece)
			} else {
				go func() { read <- tables.ReadAhead(piece) }()
			}
		}
		if len(reads[i]) == 0 && err == nil {
			a.spill()
			began = time.Now()
		}
		install := <-reads[i]
		waited := time.Since(began)
		a.noteWait(began, waited, install())
		if err == nil {
			err = apply(pieces[i])
		}
	}
	return err
}

func inPieces(entries []*entry.Entry) (pieces [][]*entry.Entry) {
	start, ops := 0, 0
	for i, e := range entries {
		if ops += len(e.Ops); ops >= pieceOps || i == len(entries)-1 {
			pieces, start, ops = append(pieces, entries[start:i+1]), i+1, 0
		}
	}
	return pieces
}

// diskWait adds up the applier's waits for cold rows since a time.
type diskWait struct {
	since  time.Time
	waited time.Duration
	rows   int
}

func (a *Applier) noteWait(began time.Time, waited time.Duration, rows int) {
	w := &a.diskWait
	if w.since.IsZero() {
		w.since = began
	}
	w.waited, w.rows = w.waited+waited, w.rows+rows
	if passed := began.Add(waited).Sub(w.since); passed >= starvedAfter {
		if w.waited > passed-passed/spareShare && a.Starved != nil {
			a.Starved(int(float64(w.rows) / passed.Seconds()))
		}
		*w = diskWait{}
	}
}
