package fence

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/fence/gate"
)

// Nobody sees a state of the catalogs unless one transaction commits it, and it is gone only once another has. So if at
// most one that could change them has committed since the last round, they have had only the states that two looks saw.
// Such a look is lone. It need not doubt for dead rows, further updates of a row, or probes that could not tell.

// A look is not lone if more than maxEnded transactions have ended, or more than maxUnexcused that may have changed the catalogs.
const maxEnded, maxUnexcused = 1 << 16, 256

// interval is the time since a moment up to which rounds have answered for all changes.
type interval struct {
	// from is zero if there is no such moment.
	from gate.Activity
	// harmless lists transactions that were running then or began later, and have changed no catalog.
	harmless []uint32
}

// restart follows a round that has answered for its tick. It waits while a transaction is visible and still has its lock,
// since another may have undone that one's change with no alarm yet.
func (i *interval) restart(t *tick) {
	switch seen := t.Snapshot.Activity(0); {
	case t.loneAt != nil:
		i.startAt(*t.loneAt)
	case t.WitnessedTo == 0 && !slices.ContainsFunc(t.Running, func(id uint32) bool { return !seen.Runs(id) }):
		i.startAt(seen)
	case len(i.harmless) > maxEnded:
		*i = interval{}
	}
}

func (i *interval) startAt(moment gate.Activity) {
	i.from = moment
	i.harmless = slices.DeleteFunc(i.harmless, func(id uint32) bool { return !i.from.Runs(id) })
}

// unexcused lists the other transactions that have ended by a snapshot, and reports whether it could. Any history must reach past them.
func (i *interval) unexcused(at gate.Activity, history *gate.History) ([]uint32, bool) {
	if i.from.UnseenFrom == 0 || at.UnseenFrom-i.from.UnseenFrom > maxEnded {
		return nil, false
	}
	harmless := setOf(i.harmless)
	ids := slices.DeleteFunc(i.from.EndedBy(at), func(id uint32) bool { return harmless[id] || history.Harmless(id) })
	return ids, len(ids) <= maxUnexcused
}

// noteHarmless takes commits of the stream, and the nudges that are not in it.
func (f *Fence) noteHarmless(commits []*decode.Commit) {
	i := &f.interval
	i.harmless = append(i.harmless, f.nudger.takeUnstreamed()...)
	for _, c := range commits {
		if !f.gate.MayChangeCatalog(c) {
			i.harmless = append(i.harmless, c.Transaction)
		}
	}
}

const committedSQL = "SELECT count(*) FROM unnest($1::xid8[]) id WHERE coalesce(pg_xact_status(id), 'committed') = 'committed'"

// ownSnapshotSQL gives what parseSnapshot reads, and a position after each commit that it sees.
const ownSnapshotSQL = "SELECT pg_snapshot_send(pg_current_snapshot()), pg_current_wal_insert_lsn() - '0/0'"

// askLone takes the snapshot of the look's transaction, and has lone called with it if the look is lone, by the batch at the latest.
// Subtransactions, other databases' commits and those that the stream has yet to bring all count against that.
func (f *Fence) askLone(b *batch, s gate.Snapshot, lone func(*gate.Activity)) {
	f.noteHarmless(f.config.In.Peek())
	seen := s.Activity(0)
	switch ids, listed := f.interval.unexcused(seen, nil); {
	case !listed:
	case len(ids) <= 1:
		lone(&seen)
	default:
		b.Queue(committedSQL, f.watch.withEpochs(ids)).QueryRow(func(row pgx.Row) error {
			var committed int
			err := row.Scan(&committed)
			if err == nil && committed <= 1 {
				lone(&seen)
			}
			return err
		})
	}
}

// loneByWitness is for a snapshot that sees no commit past a position. On a busy server only the witness can tell, and it is not waited for.
func (f *Fence) loneByWitness(s gate.Snapshot, inserted lsn.Position) *gate.Activity {
	f.hearWitness()
	seen := s.Activity(0)
	if history, to := f.gate.History(); to >= inserted {
		if ids, listed := f.interval.unexcused(seen, history); listed && len(ids) <= 1 {
			return &seen
		}
	}
	return nil
}
