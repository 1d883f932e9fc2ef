package physical

import "github.com/fanlight/fanlight/internal/base/lsn"

func CommitTimes(page lsn.Position) func([]byte, func(int64)) error {
	var tell func(int64)
	s := &scanner{at: page, visit: func(r record, _ lsn.Position) error {
		if r.endsTransaction() && r[kindAt]&kindMask == commitKind {
			tell(int64(order.Uint64(r.body().data.rest)))
		}
		return nil
	}}
	return func(log []byte, commit func(int64)) error { tell = commit; return s.scan(log) }
}
