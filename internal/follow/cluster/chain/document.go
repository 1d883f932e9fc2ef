package chain

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A batch's Catalog has its last whole catalog, if any, and then a line for each later edit, with its position.

// appendCatalog adds the catalogs that an entry sets to those of a batch.
func appendCatalog(dst []byte, e *entry.Entry) ([]byte, error) {
	var ops []entry.Op
	err := e.Bookkeeping(func(op *entry.Op) {
		if op.IsEdit() {
			ops = append(ops, *op)
		} else if op.Kind == entry.SetCatalog {
			ops = []entry.Op{*op}
		}
	})
	for i := 0; i < len(ops) && err == nil; i++ {
		if ops[i].IsEdit() {
			dst = fmt.Appendf(dst, "\n%d %s", uint64(e.Position), string(ops[i].New))
		} else {
			dst, err = ops[i].Catalog.Encode()
		}
	}
	return dst, err
}

// EndsWithEdit reports whether the batch leaves a catalog that release 0.2.0 cannot read.
func (b *Batch) EndsWithEdit() bool { return bytes.IndexByte(b.Catalog, '\n') >= 0 }

// Document is the catalog at a place in a chain: a whole one, and the edits since. It is immutable.
type Document struct {
	Whole []byte
	edits []edit
}

type edit struct {
	position lsn.Position
	text     []byte
}

// After gives the document at the end of the next batch. It keeps none of the batch's memory.
func (d Document) After(b *Batch) Document {
	if len(b.Catalog) == 0 {
		return d
	}
	lines := bytes.Split(bytes.Clone(b.Catalog), []byte("\n"))
	if len(lines[0]) > 0 {
		d = Document{Whole: lines[0]}
	}
	d.edits = slices.Clip(d.edits)
	for _, line := range lines[1:] {
		number, text, _ := bytes.Cut(line, []byte(" "))
		position, _ := strconv.ParseUint(string(number), 10, 64) // Decode notices an edit that is missing.
		// A batch that was cut from a longer one still has all of that one's edits.
		if len(lines[0]) > 0 || lsn.Position(position) > b.Prev.Position {
			d.edits = append(d.edits, edit{lsn.Position(position), text})
		}
	}
	return d
}

// Folded takes the whole catalog at an earlier position in place of the edits up to there.
func (d Document) Folded(position lsn.Position, whole []byte) Document {
	folded := d.Edits(position)
	if folded == 0 {
		return d
	}
	return Document{whole, slices.Clone(d.edits[folded:])}
}

// Decode gives the catalog.
func (d Document) Decode() (*catalog.Catalog, error) {
	cat, err := catalog.Decode(d.Whole)
	for i := 0; i < len(d.edits) && err == nil; i++ {
		cat, err = cat.WithEdit(d.edits[i].text)
	}
	return cat, err
}

// Edits counts those up to a position.
func (d Document) Edits(through lsn.Position) int {
	later := slices.IndexFunc(d.edits, func(e edit) bool { return e.position > through })
	if later < 0 {
		return len(d.edits)
	}
	return later
}
