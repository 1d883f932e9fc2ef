package fence

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/physical"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// trailWait is how long a look waits for the witness to reach its snapshot. Everyone waits meanwhile.
const trailWait = 250 * time.Millisecond

// catalogFilesSQL gives the present files of the catalogs, and of their large values.
const catalogFilesSQL = `SELECT relisshared, file, relname::text FROM pg_class, pg_relation_filenode(oid) file WHERE oid < 16384 AND file IS NOT NULL`

// consultLog lets the physical log take back what it can of a look's suspicions. The look's transaction must have ended.
// Without that log they all stand, so only the database's failure is one.
func (f *Fence) consultLog(ctx context.Context, found *finding, after *catalog.Catalog, first bool) error {
	if found.lone || !found.wantsTrail() || found.stamp.Edition != edition || found.contradicted {
		return nil
	}
	var changes []physical.Change
	var whole bool
	if first {
		to, err := insertPosition(ctx, f.watch.conn)
		if err != nil {
			return err
		}
		last := f.lastChanges(ctx, found, to, true, true)
		// The last fence has answered for all changes up to the head, or has left them in doubt there.
		changes, whole = changesAfter(last.All, f.config.Head), last.Catalogs != 0
	} else {
		changes, whole = f.witnessedChanges(ctx, found)
	}
	if !whole {
		return nil
	}
	catalogs, err := readCatalogFiles(ctx, f.watch.conn)
	if err == nil {
		found.follow(newTrail(changes, catalogs), after)
	}
	return err
}

func changesAfter(changes []physical.Change, position lsn.Position) []physical.Change {
	return slices.DeleteFunc(slices.Clone(changes), func(c physical.Change) bool { return c.End <= position })
}

func readCatalogFiles(ctx context.Context, conn *pgx.Conn) (map[physical.CatalogFile]string, error) {
	catalogs := map[physical.CatalogFile]string{}
	var file physical.CatalogFile
	var name string
	var b batch
	b.Queue(catalogFilesSQL).Query(forEach([]any{&file.Shared, &file.Number, &name}, func() { catalogs[file] = name }))
	return catalogs, b.send(ctx, conn)
}

// witnessedChanges lists those that a look sees, and that no round has answered for. It reports whether the witness has all of them.
func (f *Fence) witnessedChanges(ctx context.Context, found *finding) (changes []physical.Change, whole bool) {
	f.hearWitness()
	history, to := f.gate.History()
	if history != nil && to < found.seenUpTo && !f.gate.WitnessIsLate() {
		f.awaitWitness(ctx, found.seenUpTo, f.trailWait, func() bool { return false })
		history, to = f.gate.History()
	}
	ids, listed := f.interval.unexcused(found.seen, history)
	if to < found.seenUpTo || !listed || !history.SawAllOf(ids...) {
		return nil, false
	}
	return history.Between(f.interval.from, found.seen), true
}
