package store

import "github.com/fanlight/fanlight/internal/format/entry"

// Try gives the error that Apply would give now for an entry with these ops. It changes nothing.
func (s *Store) Try(ops []entry.Op) error {
	s.writer.Lock()
	defer s.writer.Unlock()
	e := &entry.Entry{Position: s.Head() + 1, Ops: ops}
	s.tx.begin(s.schema.Load(), e.Position)
	defer s.tx.end()
	return s.prepare(e)
}
