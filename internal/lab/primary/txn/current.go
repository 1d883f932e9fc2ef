package txn

import (
	"github.com/fanlight/fanlight/internal/lab/primary/lock"
	"github.com/fanlight/fanlight/internal/lab/primary/overlay"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// currentView is the tables as a volatile function sees them: with the statement's own writes, and
// the commits up to its last lock.
type currentView struct {
	run  *run
	view overlay.View
}

func (r *run) currentReader() access.Reader {
	seen := r.seenByCall()
	return &currentView{r, r.tx.writes.View(&seen, seen.Catalog())}
}

// Read implements access.Reader.
func (c *currentView) Read(request *access.Request, yield func(value.Row) bool) error {
	c.run.early.noteRead(request.Table)
	return c.run.read(&c.view, request, yield)
}

// catchUp lets volatile functions see the newest commit, once a lock was granted. No function is running
// then, so each call sees one state. The plan cannot read under another catalog, so after a schema change
// the statement starts again if the lock's last holder would be missed.
func (r *run) catchUp(grant lock.Grant) error {
	if !r.rowByRow || r.tx.fixed != nil {
		return nil
	}
	if now := r.committed(); now.Catalog() == r.snapshot.Catalog() {
		r.current = now
	} else if grant.Written > r.current.Position() {
		return errStale
	}
	r.followLock(grant)
	return nil
}

// lock is Tx.lock with catchUp.
func (r *run) lock(name uint64, mode lock.Mode) (lock.Grant, error) {
	grant, err := r.tx.lock(r.ctx, name, mode)
	if err != nil {
		return grant, err
	}
	return grant, r.catchUp(grant)
}
