package entry

import (
	"iter"
	"runtime"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// joinBytes is the most that the ops of an entry may take, encoded, if they are to be unpacked all at once.
const joinBytes = 32 << 20

// Joinable reports whether parts are few enough for Join. An entry with more stays packed.
func Joinable(parts []*Part) bool {
	bytes := 0
	for _, p := range parts {
		if bytes += p.PlainBytes(); bytes > joinBytes || p.Shelved() {
			return false
		}
	}
	return true
}

// Packed reports whether the entry's ops are only in its parts.
func (e *Entry) Packed() bool { return len(e.Ops) == 0 && len(e.Parts) > 0 }

// Join gives an entry its ops, if it is Unjoined.
func (e *Entry) Join() error {
	if !e.Unjoined {
		return nil
	}
	ops, err := Join(e.Parts)
	if err == nil {
		e.Ops, e.Unjoined = ops, false
	}
	return err
}

// Writes reports whether the entry has any op.
func (e *Entry) Writes() bool { return len(e.Ops)+len(e.Parts) > 0 }

// Runs gives all ops in order: those of each part if the entry is packed, and otherwise Ops.
// It holds a few parts unpacked at a time, and ends with the first error.
func (e *Entry) Runs() iter.Seq2[[]Op, error] {
	return func(yield func([]Op, error) bool) {
		if !e.Packed() {
			yield(e.Ops, nil)
			return
		}
		for parts := range slices.Chunk(e.Parts, 4*runtime.GOMAXPROCS(0)) {
			runs, err := inParallel(parts, (*Part).take)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, ops := range runs {
				if !yield(ops, nil) {
					return
				}
			}
		}
	}
}

// Bookkeeping calls use with each op that sets the catalog or is on the backlog. It is for the reader:
// of a packed entry it unpacks only the parts in which NewPart saw one.
func (e *Entry) Bookkeeping(use func(*Op)) error {
	if e.Packed() {
		e = &Entry{Parts: slices.DeleteFunc(slices.Clone(e.Parts), func(p *Part) bool { return !p.bookkeeping })}
	}
	for ops, err := range e.Runs() {
		if err != nil {
			return err
		}
		for i := range ops {
			if isBookkeeping(ops[i]) {
				use(&ops[i])
			}
		}
	}
	return nil
}

func isBookkeeping(op Op) bool { return op.Kind == SetCatalog || op.Table == catalog.BacklogID }
