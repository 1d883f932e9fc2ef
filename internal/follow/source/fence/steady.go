package fence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
)

// A row with a new version may have had any value in between, as after REVOKE and GRANT. But the slot keeps the versions
// that the reader has not yet answered for, and they can be counted. A row that was updated once has had only the two
// values that were seen. journal/harmless-migrations.md has the assumptions.

// mayCountSQL fails only in a hardened database, which then gets the resets.
const mayCountSQL = `SELECT has_function_privilege('currtid2(text, tid)', 'EXECUTE') AND has_function_privilege('pg_relation_size(regclass)', 'EXECUTE')
	AND has_function_privilege('pg_stat_get_xact_blocks_fetched(oid)', 'EXECUTE')`

// readSteady finds the changed tables and settings that are known to have had no third state. It needs indexPlans.
func (f *finding) readSteady(ctx context.Context, conn *pgx.Conn) error {
	if f.earlier == nil || len(f.changes[kindRelation])+len(f.changes[kindSettings]) == 0 {
		return nil
	}
	var mayCount bool
	if err := conn.QueryRow(ctx, mayCountSQL).Scan(&mayCount); err != nil || !mayCount {
		return err
	}
	var batch pgx.Batch
	f.steady = map[uint32]bool{}
	for _, id := range f.inventory.changedSince(f.earlier, kindRelation) {
		f.askTable(&batch, f.earlier.relations[id], f.inventory.relations[id])
	}
	f.harmless = map[string]bool{}
	for _, role := range f.changes[kindSettings] {
		f.askPresets(&batch, role)
	}
	return conn.SendBatch(ctx, &batch).Close()
}

// askTable marks a table as steady if it has only gained columns, and had at most one other update of its own row.
// All that it was meanwhile then shows in how its two descriptions differ.
func (f *finding) askTable(batch *pgx.Batch, old, now relation) {
	if !old.IsTable || !now.IsTable || old.place() != now.place() || old.File != now.File || old.CatalogFile != now.CatalogFile {
		return
	}
	f.steady[now.ID] = true
	spoil := func() { delete(f.steady, now.ID) }
	askUpdates(batch, "pg_class", old.At, now.At, 1+knownUpdates(old, now), spoil)
	batch.Queue(addedSQL, now.ID, old.Columns).QueryRow(func(row pgx.Row) error {
		var added int64
		var renamed bool
		err := row.Scan(&added, &renamed)
		own := share{kindRelation, now.ID}
		if renamed || f.earlier.shares[own]^old.Version != f.inventory.shares[own]^now.Version^added {
			spoil()
		}
		return err
	})
}

// knownUpdates counts the updates of a table's row that its fields account for. PostgreSQL makes one for each new column,
// and changes each of the other fields in an update that changes nothing else. VACUUM clears the flags in place.
func knownUpdates(old, now relation) int {
	updates := now.Columns - old.Columns
	for _, changed := range []bool{old.Checks != now.Checks, !old.HasTriggers && now.HasTriggers, !old.HasHeirs && now.HasHeirs} {
		if changed {
			updates++
		}
	}
	return updates
}

// askPresets marks a role as harmless if only settings that no plan can read have changed for it.
func (f *finding) askPresets(batch *pgx.Batch, role string) {
	others := func(p preset) bool { return p.RoleName != role }
	left := slices.DeleteFunc(slices.Clone(f.earlier.presets), others)
	f.harmless[role] = !slices.Contains(f.passing[kindSettings], role)
	spoil := func() { f.harmless[role] = false }
	for _, now := range slices.DeleteFunc(slices.Clone(f.inventory.presets), others) {
		i := slices.IndexFunc(left, func(p preset) bool { return p.Role == now.Role && p.Database == now.Database })
		if i < 0 {
			batch.Queue(firstPresetSQL, now.Role, now.Database, now.At).QueryRow(func(row pgx.Row) error {
				var first bool
				err := row.Scan(&first)
				if !first || now.Bearing != "" {
					spoil()
				}
				return err
			})
			continue
		}
		switch old := left[i]; {
		case old.Version == now.Version:
		case old.Bearing != now.Bearing || old.CatalogFile != now.CatalogFile:
			spoil()
		default:
			askUpdates(batch, "pg_db_role_setting", old.At, now.At, 1, spoil)
		}
		left = slices.Delete(left, i, i+1)
	}
	if len(left) > 0 {
		spoil()
	}
}

// askUpdates calls spoil unless a catalog's row is known to have got from one place to another by at most so many updates.
func askUpdates(batch *pgx.Batch, catalog string, from, to pgtype.TID, most int, spoil func()) {
	batch.Queue(updatesSQL, catalog, from, to).QueryRow(func(row pgx.Row) error {
		var updates int
		err := row.Scan(&updates)
		if updates < 1 || updates > most {
			spoil()
		}
		return err
	})
}
