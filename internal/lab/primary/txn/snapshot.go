package txn

import (
	"cmp"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
	"github.com/fanlight/fanlight/internal/tables/store"
)

// Fix makes all further statements read a past snapshot, and takes over its pin.
func (tx *Tx) Fix(pin *store.Pin) { tx.fixed = pin }

// FixNow makes all further statements read the tables as they are now.
func (tx *Tx) FixNow(mayWrite bool) {
	tx.watching = mayWrite
	if mayWrite {
		tx.written.watch(1)
	}
	tx.fixed, tx.repeatable = tx.storage.Tables.PinHead(), true
}

// Visit makes statements read a past snapshot until leave is called, and takes over its pin.
// They must not write.
func (tx *Tx) Visit(pin *store.Pin) (leave func()) {
	own := tx.state
	tx.state = state{fixed: pin}
	return func() {
		pin.Release()
		tx.state = own
	}
}

// Fixed reports whether Fix or FixNow was called.
func (tx *Tx) Fixed() bool { return tx.fixed != nil }

// Catalog is the catalog that a statement would now run under.
func (tx *Tx) Catalog() *catalog.Catalog {
	if tx.fixed != nil && tx.writes.Catalog() == nil {
		return tx.fixed.Snapshot().Catalog()
	}
	return tx.NewestCatalog()
}

// NewestCatalog is the catalog whatever the snapshot.
func (tx *Tx) NewestCatalog() *catalog.Catalog {
	return cmp.Or(tx.writes.Catalog(), tx.storage.Catalog())
}

// checkStillAllowed keeps a repeatable read from using grants and policies that have changed since
// its snapshot. Those who may read the past are exempt.
func (tx *Tx) checkStillAllowed(s *Statement) error {
	now := tx.NewestCatalog()
	if !tx.repeatable || now == s.catalog || now == s.allowedUnder {
		return nil
	}
	if role := now.Role(s.role); role == nil || !role.Superuser && !role.Account.Replication {
		if _, err := tx.planUnder(now, s, s.role); err != nil && sqlerr.From(err).Code == sqlerr.InsufficientPrivilege {
			return err
		}
		recording, reads := s.catalog.Recording()
		if _, err := tx.planUnder(recording, s, s.role); err != nil || catalog.Differences(s.catalog, now).Touches(reads) {
			return errStale
		}
	}
	s.allowedUnder = now
	return nil
}

// checkUnwritten fails if the snapshot is fixed, and a locked row has been written since. keyShare is as in written.after.
func (r *run) checkUnwritten(t *catalog.Table, row value.Row, keyShare bool) error {
	if r.tx.fixed == nil {
		return nil
	}
	if old := r.snapshot.Catalog().Table(t.ID); old != t && (old == nil || t.Key == nil || !slices.Equal(old.Key, t.Key)) {
		row = ""
	}
	if r.tx.written.after(r.snapshot.Position(), t, row, keyShare) {
		return errStale
	}
	return nil
}
