package replica

import (
	"errors"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/chain"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// Uncompared gives the commits up to the head that their reader had yet to compare, as far as the log reaches back. Nothing may be appended meanwhile.
func (r *Replica) Uncompared() (end entry.Uncompared, err error) {
	head, _ := r.Head()
	start, _ := r.Bounds()
	if head.Position <= start {
		return end, nil
	}
	err = r.eachAfter(head.Position-1, func(last *chain.Batch) (err error) {
		end.After, err = last.ComparedTo()
		return err
	})
	if err == nil {
		end.After = max(end.After, start)
		err = r.eachAfter(end.After, func(b *chain.Batch) error { return b.AddClaims(&end) })
	}
	if errors.Is(err, changelog.ErrTrimmed) {
		return entry.Uncompared{}, nil
	}
	return end, err
}

func (r *Replica) eachAfter(position lsn.Position, use func(*chain.Batch) error) error {
	cursor := r.Cursor(position)
	defer cursor.Close()
	for {
		batches, _, err := cursor.Next()
		for _, b := range batches {
			err = errors.Join(err, use(b))
		}
		if err != nil || len(batches) == 0 {
			return err
		}
	}
}
