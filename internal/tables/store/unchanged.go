package store

// The history counts a commit's changes. But the log also leaves rows in memory that no change names: those that it fetched for an
// update of no effect or one that was rolled back, and guesses that were not used. Their memory returns no sooner, so
// each is counted where it is taken, and what no change accounts for goes to the next commit.

// installFetched is installBare for the log.
func (s *Store) installFetched(t *table, rows []savedRow) {
	for _, c := range s.installBare(t, rows) {
		s.residence.fetched += int64(len(c.new) + rowOverheadBytes)
	}
}

// fetchedBytes is what installFetched has counted for the rows that a draft is the first to change.
func (d *draft) fetchedBytes(v *view) (bytes int64) {
	p := v.partial.Load()
	for i := 0; p != nil && i < len(d.changes); i++ {
		if c := &d.changes[i]; c.old != "" && p.bare.has(c.slot) {
			if old := v.versions.at(c.oldVersion); old.begin() == 0 {
				bytes += int64(len(v.stored(old)) + rowOverheadBytes)
			}
		}
	}
	return bytes
}

// countUnchanged adds those rows to the commit in hand, and gives their bytes.
func (s *Store) countUnchanged() (bytes int) {
	r, tx := &s.residence, &s.tx
	ahead := max(r.maxBytes/2, minOverdueBytes) // So much may be there for later commits.
	unchanged := max(r.fetched-ahead, 0)
	r.fetched = max(r.fetched-unchanged, 0)
	arrived := unchanged * bareWeight / arrivalWeight
	tx.arrivedBytes += arrived
	tx.wastedBytes, tx.stage.wastedBytes = tx.stage.wastedBytes, 0
	return int(arrived) + tx.wastedBytes
}
