package store

import (
	"bytes"
	"errors"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/image"
	"github.com/fanlight/fanlight/internal/tables/store/tree"
)

// Load makes a store from an image, which Snapshot.Save can then keep current. An error from progress ends it.
func Load(from image.Image, options Options, progress func(bytes int) error) (*Store, error) {
	record, err := ReadRecord(from)
	if err != nil {
		return nil, err
	}
	if err := record.reclaim(from); err != nil { // A crash may have come first.
		return nil, err
	}
	c, err := catalog.Decode(record.Catalog)
	if err != nil {
		return nil, err
	}
	l := NewLoader(c, record.Position, options)
	l.nowMicros = record.NowMicros
	for _, table := range c.Tables {
		if l.err != nil {
			break
		}
		if err := l.addSaved(from, table.ID, record.Tables[table.ID], &pace{progress: progress}); err != nil {
			return nil, err
		}
	}
	s, err := l.Finish()
	if err != nil {
		return nil, damaged(err)
	}
	for _, v := range l.schema.views {
		v.filing.otherKeys = v.filing.otherKeys || v.exact || v.primary.keyless // Those keys have slots, which are new.
	}
	s.hasImage = true
	return s, nil
}

func (l *Loader) addSaved(from image.Image, id catalog.TableID, table tableRecord, pace *pace) error {
	v, missing := l.schema.views[id], value.Row(table.Missing)
	if table.Number == 0 || value.CheckRow(missing) != nil || missing.Len() != len(v.missing) {
		return damaged(errors.New("its record does not fit its catalog"))
	}
	v.missing, v.filing.number = missing.AppendValues(nil), table.Number
	prefix := table.Number.rowPrefix()
	var key batch
	var rows []value.Row
	text := make([]byte, 0, progressBytes)
	err := from.Scan(table.Number.span(), func(savedKey, saved []byte) error {
		row := value.Row(tree.Borrow(saved))
		if err := value.CheckRow(row); err != nil {
			return damaged(err)
		}
		key.text = key.text[:0]
		if v.primary.key(&key, v, row, 0) != tree.Borrow(bytes.TrimPrefix(savedKey, prefix)) {
			v.filing.otherKeys = true
		}
		if len(saved) > cap(text)-len(text) {
			l.Add(id, append(rows, row)...)
			rows, text = rows[:0], text[:0]
		} else {
			text = append(text, saved...)
			rows = append(rows, value.Row(tree.Borrow(text[len(text)-len(saved):])))
		}
		return pace.add(len(savedKey) + len(saved))
	})
	l.Add(id, rows...)
	return err
}
