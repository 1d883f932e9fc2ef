package decode

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/follow/entry"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// copyStep reads ops that a reader sent to copy a table again. They are the text of a bytea that holds a Part.
func (d *Decoder) copyStep(id catalog.TableID, text string) error {
	packed, err := hex.DecodeString(strings.TrimPrefix(text, `\x`))
	if err != nil {
		return errMalformed
	}
	ops, err := entry.Join([]*entry.Part{{Bytes: packed}})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDiverged, err)
	}
	table := d.catalog.Table(id)
	for _, op := range ops {
		if table == nil || table.Copying == 0 || op.Table != id || op.Kind != entry.Truncate && op.Kind != entry.Insert && op.Kind != entry.Replay {
			return fmt.Errorf("%w: a step does not belong to a copy of table %d", ErrDiverged, id)
		}
		d.tx.addOp(op)
	}
	d.copies = true
	return nil
}

// deferChanges puts a commit's changes to tables that are being copied into the backlog. cat is the
// catalog before the commit. This is left until the commit, because a copy may end while a
// transaction is open.
func deferChanges(e *entry.Entry, cat *catalog.Catalog, transaction uint32) {
	copying, changed := cat.Copying(), false
	ops := make([]entry.Op, 0, len(e.Ops))
	for i, op := range e.Ops {
		switch {
		case op.Kind == entry.SetCatalog:
			for _, id := range copying {
				// The table was voided again, and the rows that have arrived may not fit what it is now.
				if now := op.Catalog.Table(id); now != nil && now.Copying != cat.Table(id).Copying {
					ops, changed = append(ops, entry.Op{Kind: entry.Truncate, Table: id}), true
				}
			}
			cat, copying = op.Catalog, op.Catalog.Copying()
		case slices.Contains(copying, op.Table):
			op, changed = entry.Defer(&op, e.Position, i, transaction), true
		}
		ops = append(ops, op)
	}
	if changed {
		e.Ops, e.Parts = ops, nil
	}
}
