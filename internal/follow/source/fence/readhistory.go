package fence

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// mayCountSQL fails only in a hardened database, which then gets the resets.
const mayCountSQL = `SELECT has_function_privilege('currtid2(text, tid)', 'EXECUTE') AND has_function_privilege('pg_relation_size(regclass)', 'EXECUTE')
	AND has_function_privilege('pg_stat_get_xact_blocks_fetched(oid)', 'EXECUTE')`

func (f *finding) changesInventory() bool {
	return len(f.changes[kindRelation])+len(f.changes[kindName])+len(f.changes[kindSettings])+len(f.changes[kindOwner]) > 0
}

// askUnrenamed asks about the schemas that have a changed name. It needs indexPlans.
func (f *finding) askUnrenamed(b *batch) {
	var schemas []uint32
	changed := setOf(f.changes[kindName])
	for id, names := range f.schemaNames() {
		if slices.ContainsFunc(names, func(name string) bool { return changed[name] }) {
			schemas = append(schemas, id)
		}
	}
	if len(schemas) > 0 && f.earlier != nil {
		b.Queue(unrenamedSQL, schemas).QueryRow(scan(&f.unrenamed))
	}
}

// askHistories has a batch gather what history.go judges. It needs indexPlans, and sends the batch first if a schema has changed.
func (f *finding) askHistories(ctx context.Context, conn *pgx.Conn, b *batch) error {
	if f.earlier == nil || !f.mayCount || !f.changesInventory() {
		return nil
	}
	f.askNamedHistories(b)
	if err := f.spareContents(ctx, conn, b); err != nil {
		return err
	}
	f.tables, f.presets = map[catalog.TableID]*tableHistory{}, map[string][]*presetHistory{}
	for _, id := range f.inventory.changedSince(f.earlier, kindRelation) {
		if h := f.askTable(b, id); h != nil {
			f.tables[catalog.TableID(id)] = h
		}
	}
	for _, role := range f.changes[kindSettings] {
		f.presets[role] = f.askPresets(b, role)
	}
	f.database.ask(b, "pg_database", f.earlier.Database, f.inventory.Database)
	f.slots.ask(b)
	return nil
}

// completeHistories follows that batch, and needs indexPlans too.
func (f *finding) completeHistories(ctx context.Context, conn *pgx.Conn) error {
	if f.tables == nil {
		return nil
	}
	f.noteSteadyNames()
	if err := f.searchNames(ctx, conn); err != nil {
		return err
	}
	f.noteLastNames()
	return f.countAcrossRewrite(ctx, conn)
}

// askTable gives a history that the batch completes, or nil if none can be had.
func (f *finding) askTable(b *batch, id uint32) *tableHistory {
	old, now, own := f.earlier.Relations[id], f.inventory.Relations[id], share{kindRelation, id}
	h := &tableHistory{
		old: old, now: now, oldColumns: f.earlier.Columns[id], newColumns: f.inventory.Columns[id], formerNames: f.earlier.FormerNames[id],
		rest: f.earlier.Shares[own] ^ old.Version ^ f.inventory.Shares[own] ^ now.Version, row: rowHistory{lone: f.lone},
	}
	// The inventory has no columns of a view, so any change to those stays in rest.
	if !now.IsTable && !now.IsView || old.IsTable != now.IsTable || old.place() != now.place() || len(h.oldColumns) > len(h.newColumns) {
		return nil
	}
	h.row.ask(b, "pg_class", old.RowVersion, now.RowVersion)
	h.columns = make([]rowHistory, len(h.oldColumns))
	for i, was := range h.oldColumns {
		h.columns[i].ask(b, "pg_attribute", was.RowVersion, h.newColumns[i].RowVersion)
	}
	var columns int64
	for _, c := range slices.Concat(h.oldColumns, h.newColumns) {
		columns ^= c.Version
	}
	if columns != 0 {
		h.rest ^= columns
		f.askNames(b, h)
	}
	return h
}

// readNewPartitions takes those that have never had a row out of their parents' histories. A link that has changed
// since the look's snapshot has another version, and explains nothing.
func (f *finding) readNewPartitions(ctx context.Context, conn *pgx.Conn, after *catalog.Catalog) error {
	var b batch
	for id, h := range f.tables {
		if h.rest == 0 || !h.now.HasHeirs {
			continue
		}
		old, now := f.before.Table(id), after.Table(id)
		if old == nil || now == nil {
			continue
		}
		empty := slices.DeleteFunc(newChildren(old, now), func(id catalog.TableID) bool { return !f.unwritten[id] })
		var links int64
		b.Queue(childrenSQL, id, empty).Query(forEach([]any{&links}, func() { h.rest ^= links }))
	}
	return b.send(ctx, conn)
}

// askPresets gives the histories of a role's rows of settings, which the batch completes.
func (f *finding) askPresets(b *batch, role string) (histories []*presetHistory) {
	others := func(p preset) bool { return p.RoleName != role }
	left := slices.DeleteFunc(slices.Clone(f.earlier.Presets), others)
	for _, now := range slices.DeleteFunc(slices.Clone(f.inventory.Presets), others) {
		h := &presetHistory{now: &now, row: rowHistory{lone: f.lone}}
		histories = append(histories, h)
		i := slices.IndexFunc(left, func(p preset) bool { return p.Role == now.Role && p.Database == now.Database })
		if i < 0 {
			b.Queue(firstPresetSQL, now.Role, now.Database, now.At).QueryRow(func(row pgx.Row) error { return row.Scan(&h.first) })
			continue
		}
		h.old = new(left[i])
		h.row.ask(b, "pg_db_role_setting", h.old.RowVersion, now.RowVersion)
		left = slices.Delete(left, i, i+1)
	}
	for _, old := range left {
		histories = append(histories, &presetHistory{old: &old, row: rowHistory{lone: f.lone}})
	}
	return histories
}

// ask has a batch count the updates between two versions of a catalog's row.
func (h *rowHistory) ask(b *batch, catalog string, old, now RowVersion) {
	h.catalog, h.old, h.now = catalog, old, now
	if old.Version != now.Version && old.CatalogFile == now.CatalogFile {
		b.Queue(updatesSQL, catalog, old.At, now.At).QueryRow(func(row pgx.Row) error { return row.Scan(&h.updates) })
	}
}
