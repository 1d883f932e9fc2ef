package fence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// lockedText is what fanlight.printed gives in place of a definition that it would have to wait for.
const lockedText = "(locked, Fanlight will read it later)"

// Describe gives the catalog at the snapshot of the transaction that conn is in. It marks the tables
// that cannot be copied at that snapshot. The session must be new, since it shows the settings.
func Describe(ctx context.Context, conn *pgx.Conn) (*catalog.Catalog, error) {
	var loaded time.Time
	err := conn.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loaded)
	if err != nil {
		return nil, err
	}
	stamp := &catalog.Stamp{LoadedMicros: loaded.UnixMicro(), ZoneWork: catalog.ZonesToSweep}
	if stamp.Server, err = readServer(ctx, conn); err != nil {
		return nil, err
	}
	if stamp.Versions, err = readVersions(ctx, conn); err != nil {
		return nil, err
	}
	settings := func() (fields, error) { return readFields(ctx, conn, settingsSQL) }
	cat, err := describe(ctx, conn, &catalog.Catalog{}, stamp, scope{all: true}, settings)
	if err != nil {
		return nil, err
	}
	if stamp.Known, err = readKnown(ctx, conn, cat.Release, nil); err != nil {
		return nil, err
	}
	if cat.Zones, err = zones.Survey(ctx, conn, ""); err != nil {
		return nil, err
	}
	for _, table := range cat.Tables {
		if followed(table) && table.Publication == "" {
			table.Copying = 1
		}
	}
	cat.FitBacklog()
	cat.Doubt = unreadDoubt(stamp)
	return cat, nil
}

// scope says what to describe again.
type scope struct {
	all bool
	// names is for all that is no table, view, role or setting.
	names     bool
	relations []string
}

// fields holds some of a catalog document's.
type fields map[string]json.RawMessage

const settingsSQL = "SELECT fanlight.described_settings()"

type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

func readFields(ctx context.Context, db querier, sql string, args ...any) (read fields, err error) {
	// A field that has become empty must replace the old one, so only the nulls inside fields are stripped.
	err = db.QueryRow(ctx, "SELECT json_object_agg(key, jsonb_strip_nulls(value)) FROM jsonb_each(("+sql+"))", args...).Scan(&read)
	return read, err
}

// describe gives old with the parts in scope read again, and completes stamp for it. It sets no marks.
// The result has tables of its own, which share their parts with old's.
//
// PostgreSQL prints definitions with the latest names, not the snapshot's. So a text may be wrong if
// something has been renamed since, and the next look reads it again.
func describe(ctx context.Context, conn *pgx.Conn, old *catalog.Catalog, stamp *catalog.Stamp, s scope, settings func() (fields, error)) (*catalog.Catalog, error) {
	document, err := otherFields(old)
	if err != nil {
		return nil, err
	}
	relations := append([]string{}, s.relations...)
	if s.all {
		relations = nil
	}
	parts := []func() (fields, error){func() (fields, error) {
		return readFields(ctx, conn, "SELECT fanlight.described_relations($1)", relations)
	}}
	if s.all || s.names {
		parts = append(parts, func() (fields, error) { return readFields(ctx, conn, "SELECT fanlight.described_names()") })
	}
	for _, read := range append(parts, settings) {
		part, err := read()
		if err != nil {
			return nil, err
		}
		maps.Copy(document, part)
	}
	text, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	cat, err := decode.Catalog(string(text))
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte(lockedText)) {
		stamp.Unread = unread(cat)
	}
	if s.all || s.names {
		if cat.Renamed, err = readRenamed(ctx, conn); err != nil {
			return nil, err
		}
	}
	if !s.all {
		keepOthers(cat, old, relations)
	}
	slices.SortFunc(cat.Tables, func(a, b *catalog.Table) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(cat.Views, func(a, b *catalog.View) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Schema, b.Schema))
	})
	cat.Stamp = stamp
	return cat, cover(ctx, conn, cat)
}

// otherFields gives the document of a catalog without its tables and views.
func otherFields(cat *catalog.Catalog) (document fields, err error) {
	rest := *cat
	rest.Tables, rest.Views, rest.Stamp, rest.Doubt = nil, nil, nil, nil
	text, err := rest.Encode()
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	return document, err
}

func keepOthers(cat, old *catalog.Catalog, described []string) {
	slices.Sort(described)
	kept := func(name string) bool {
		_, found := slices.BinarySearch(described, name)
		return !found
	}
	for _, table := range old.Tables {
		if kept(table.Name) && table.ID != catalog.BacklogID {
			cat.Tables = append(cat.Tables, new(*table))
		}
	}
	for _, view := range old.Views {
		if kept(view.Name) {
			cat.Views = append(cat.Views, view)
		}
	}
}

func followed(table *catalog.Table) bool { return table.Unsupported == "" && !table.Partitioned }

// cover reads which tables are followed, and what their rows depend on. A grant anywhere can change that.
func cover(ctx context.Context, conn *pgx.Conn, cat *catalog.Catalog) error {
	tables := tablesByID(cat)
	var id uint32
	var refusal, publication string
	var ids []uint32
	rows, _ := conn.Query(ctx, "SELECT id, coalesce(refusal, ''), coalesce(publication, '') FROM fanlight.coverage")
	_, err := pgx.ForEachRow(rows, []any{&id, &refusal, &publication}, func() error {
		if table := tables[catalog.TableID(id)]; table != nil {
			table.Unsupported, table.Publication, table.Copying = refusal, "", 0
			if refusal == "" && keyedByNames(table) {
				table.Unsupported = "its rows are identified by a column such as regclass, whose text changes when an object is renamed"
			}
			if followed(table) {
				table.Publication, ids = publication, append(ids, id)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var text []byte
	if err := conn.QueryRow(ctx, rowsSQL, ids).Scan(&text); err != nil {
		return err
	}
	return json.Unmarshal(text, cat.Stamp)
}

func keyedByNames(table *catalog.Table) bool {
	for i, column := range table.Columns {
		if column.Type.Naming && !table.Partitioned && (len(table.Key) == 0 || slices.Contains(table.Key, i)) {
			return true
		}
	}
	return false
}

func tablesByID(cat *catalog.Catalog) map[catalog.TableID]*catalog.Table {
	tables := make(map[catalog.TableID]*catalog.Table, len(cat.Tables))
	for _, table := range cat.Tables {
		tables[table.ID] = table
	}
	return tables
}

// unread names the objects whose descriptions are incomplete.
func unread(cat *catalog.Catalog) []string {
	locked := func(text []byte) bool { return bytes.Contains(text, []byte(lockedText)) }
	return slices.Concat(relationsWhere(cat, locked), namesWhere(cat.Functions, func(f *catalog.Function) string { return f.Name }, locked))
}

func unreadDoubt(stamp *catalog.Stamp) *catalog.Doubt {
	if len(stamp.Unread) == 0 {
		return nil
	}
	return &catalog.Doubt{Reason: catalog.ReasonSchema, Names: stamp.Unread}
}
