package cluster

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/changelog"
	"github.com/fanlight/fanlight/internal/follow/cluster/replica"
)

// rotting is a replica that is damaged at its third look.
type rotting struct{ verified, erased []time.Time }

func (r *rotting) Verify(replica.Progress) error {
	if r.verified = append(r.verified, time.Now()); len(r.verified) == 3 {
		return changelog.ErrCorrupt
	}
	return nil
}

func (r *rotting) Erase(context.Context, lsn.Position) error {
	r.erased = append(r.erased, time.Now())
	return nil
}

func TestAReplicaIsVerifiedAndErasedDaily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := new(rotting), time.Now()
		err := keepUp(t.Context(), r, func() lsn.Position { return 1 })
		if !errors.Is(err, changelog.ErrCorrupt) || r.verified[0].Sub(began) != time.Minute || len(r.erased) != 2 || r.erased[1].Sub(began) != 25*time.Hour {
			t.Errorf("it ended with %v, after %+v", err, r)
		}
	})
}
