package txn

import (
	"github.com/fanlight/fanlight/internal/sql/plan"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// lockRows runs SELECT FOR UPDATE. It asks the source for more rows while skipped ones leave too few.
func (s *stepRun) lockRows() error {
	offset, count, err := (&plan.Limit{Count: s.Locking.Count, Offset: s.Locking.Offset}).Bounds(s.env)
	if err != nil {
		return err
	}
	s.late.locking = s.Locking.Late
	defer func() { s.late.locking = false }()
	locked, tried := 0, 0
	for ask := offset + count; locked < offset+count; ask *= 2 {
		s.env.Args[len(s.env.Args)-1] = value.Int(int64(ask))
		var sources []value.Row
		if err := s.readSource(func(source value.Row) error { sources = append(sources, source); return nil }); err != nil {
			return err
		}
		for ; tried < len(sources) && locked < offset+count; tried++ {
			returned, ok, err := s.lockToReturn(sources[tried])
			if err != nil {
				return err
			}
			if !ok {
				continue
			}
			if locked++; locked > offset {
				s.count, s.returned = s.count+1, append(s.returned, returned)
			}
		}
		if len(sources) < ask {
			break
		}
	}
	return nil
}

// lockToReturn locks the target of a source's row, and gives what the step returns for it, unless it is skipped.
// As in PostgreSQL, a volatile function is called before the lock, and again only if the row was written meanwhile.
func (s *stepRun) lockToReturn(source value.Row) (returned value.Row, ok bool, err error) {
	if s.rowByRow {
		if returned, err = s.newRow(s.Returning, source); err != nil {
			return "", false, err
		}
	}
	found := source
	if source, err = s.lockSource(candidate{source: source}); source == "" {
		return "", false, err
	}
	if s.Locking.Strength == plan.ForUpdate {
		err = s.claim(s.shape, s.targetOf(source))
	}
	if err == nil && (!s.rowByRow || s.rechecked) {
		returned, err = s.newRow(s.Returning, source)
	}
	if err == nil && s.rechecked {
		returned, err = s.keepingPlace(returned, found)
	}
	return returned, err == nil, err
}

// keepingPlace gives a returned row the sort keys of the source's row as that was found.
func (s *stepRun) keepingPlace(returned, found value.Row) (value.Row, error) {
	columns := len(s.Returning) - s.Locking.SortKeys
	s.env.Row = found
	values, err := s.env.AppendValues(returned.AppendValues(nil)[:columns], s.Returning[columns:])
	if err != nil {
		return "", err
	}
	return value.NewRow(values...), nil
}
