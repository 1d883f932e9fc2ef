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
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// lockedText is what fanlight.printed gives in place of a definition that it would have to wait for.
const lockedText = "(locked, Fanlight will read it later)"

// Describe gives the catalog at the snapshot of the transaction that conn is in, and ends that transaction.
// It marks the tables that cannot be copied at that snapshot. The session must be new, since it shows the settings.
// The time zones come from survey, which is zones.Survey except in tests.
func Describe(ctx context.Context, conn *pgx.Conn, survey func(context.Context, *pgx.Conn) (string, error)) (cat *catalog.Catalog, err error) {
	if _, err := conn.Exec(ctx, "SAVEPOINT describing"); err != nil {
		return nil, err
	}
	var loaded time.Time
	var read *description
	var settings fields
	stamp := &catalog.Stamp{}
	attempt := func() (err error) {
		if err = conn.QueryRow(ctx, "SELECT pg_conf_load_time()").Scan(&loaded); err != nil {
			return err
		}
		if stamp.Server, err = readServer(ctx, conn); err != nil {
			return err
		}
		d, err := readDigests(ctx, conn, nil)
		if err != nil {
			return err
		}
		in, err := readRelations(ctx, conn, d, nil)
		if err != nil {
			return err
		}
		stamp.Versions, stamp.Namesakes = d.versions, in.namesakes()
		if stamp.Known, err = readKnown(ctx, conn, nil, 0); err != nil {
			return err
		}
		if settings, err = readFields(ctx, conn, settingsSQL); err != nil {
			return err
		}
		read, err = readDescription(ctx, conn, scope{all: true})
		return err
	}
	var failed failures
	for err := attempt(); err != nil; err = attempt() {
		if _, undoErr := conn.Exec(ctx, "ROLLBACK TO describing"); undoErr != nil {
			return nil, err
		}
		if err := failed.count(ctx, conn, err); err != nil {
			return nil, err
		}
	}
	if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
		return nil, err
	}
	stamp.LoadedMicros = loaded.UnixMicro()
	err = patiently(ctx, conn, func() (err error) {
		if cat, err = read.assemble(&catalog.Catalog{}, stamp, settings); err == nil {
			cat.Zones, err = survey(ctx, conn)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	noteLibraries(cat)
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
	// names is for all that is no relation, role or setting.
	names bool
	// The relations are those with one of the bare names or in one of the places. ids lists those that exist.
	bare   map[string]bool
	places map[catalog.Place]bool
	ids    []uint32
	// covered is set if most tables are followed as they were. Of sequences and the like, only those named in others are then read.
	covered *coveredBefore
	others  []string
}

func (s scope) has(place catalog.Place) bool { return s.bare[place.Name] || s.places[place] }

// relationsByIDSQL is fanlight.described_relations for some OIDs.
const relationsByIDSQL = `SELECT fanlight.described_relations('{}') || jsonb_build_object(
	'tables', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_tables WHERE oid IN (SELECT unnest($1::oid[]))),
	'views', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_views WHERE oid IN (SELECT unnest($1::oid[]))))`

// fields holds some of a catalog document's.
type fields map[string]json.RawMessage

const settingsSQL = "SELECT fanlight.described_settings() FROM fanlight.check_release()"

type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

func readFields(ctx context.Context, db querier, sql string, args ...any) (read fields, err error) {
	// A field that has become empty must replace the old one, so only the nulls inside fields are stripped.
	err = db.QueryRow(ctx, "SELECT json_object_agg(key, jsonb_strip_nulls(value)) FROM jsonb_each(("+sql+"))", args...).Scan(&read)
	return read, err
}

// description is what one snapshot says of the parts in a scope.
//
// PostgreSQL prints definitions with the latest names, not the snapshot's. So a text may be wrong if
// something has been renamed since, and the next look reads it again.
type description struct {
	scope
	fields fields
	// builtins is read with the names.
	builtins map[string]builtin
	coverage
}

func readDescription(ctx context.Context, conn *pgx.Conn, s scope) (d *description, err error) {
	d = &description{scope: s}
	if s.all {
		d.fields, err = readFields(ctx, conn, "SELECT fanlight.described_relations(NULL)")
	} else {
		d.fields, err = readFields(ctx, conn, relationsByIDSQL, s.ids)
	}
	if err != nil {
		return nil, err
	}
	if s.all || s.names {
		names, err := readFields(ctx, conn, "SELECT fanlight.described_definitions()")
		if err != nil {
			return nil, err
		}
		maps.Copy(d.fields, names)
		if d.builtins, err = readBuiltins(ctx, conn, false); err != nil {
			return nil, err
		}
	}
	if err := d.readOthers(ctx, conn); err != nil {
		return nil, err
	}
	if s.covered != nil {
		if err := json.Unmarshal(d.fields["tables"], &s.covered.described); err != nil {
			return nil, err
		}
	}
	return d, d.readCoverage(ctx, conn, s.covered)
}

const othersSQL = "SELECT jsonb_build_object('relations', jsonb_agg(description)) FROM fanlight.described_others"

func (d *description) readOthers(ctx context.Context, conn *pgx.Conn) error {
	sql, args := othersSQL, []any{}
	if d.covered != nil {
		sql, args = sql+" WHERE name = ANY ($1::name[])", append(args, d.others)
	}
	others, err := readFields(ctx, conn, sql, args...)
	maps.Copy(d.fields, others)
	return err
}

// assemble gives old with the described parts replaced, and completes stamp for it. It sets no marks.
// The result has tables of its own, which share their parts with old's.
func (d *description) assemble(old *catalog.Catalog, stamp *catalog.Stamp, settings fields) (*catalog.Catalog, error) {
	document, err := otherFields(old)
	if err != nil {
		return nil, err
	}
	maps.Copy(document, d.fields)
	maps.Copy(document, settings)
	text, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	cat, err := decode.Catalog(string(text))
	if err != nil {
		return nil, err
	}
	if bytes.Contains(text, []byte(lockedText)) {
		stamp.Unread = slices.Sorted(slices.Values(unread(cat)))
	}
	if d.builtins != nil {
		cat.Edited = editedNames(listedBuiltins(cat.Release), d.builtins)
	}
	if !d.all {
		keepOthers(cat, old, d.scope)
	}
	slices.SortFunc(cat.Tables, func(a, b *catalog.Table) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(cat.Views, func(a, b *catalog.View) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Schema, b.Schema))
	})
	slices.SortFunc(cat.Relations, func(a, b *catalog.Relation) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Schema, b.Schema))
	})
	cat.Stamp = stamp
	return cat, d.cover(cat)
}

// otherFields gives the document of a catalog without its relations.
func otherFields(cat *catalog.Catalog) (document fields, err error) {
	rest := *cat
	rest.Tables, rest.Views, rest.Relations, rest.Stamp, rest.Doubt = nil, nil, nil, nil, nil
	text, err := rest.Encode()
	if err == nil {
		err = json.Unmarshal(text, &document)
	}
	return document, err
}

func keepOthers(cat, old *catalog.Catalog, described scope) {
	for _, table := range old.Tables {
		if !described.has(table.Place()) && table.ID != catalog.BacklogID {
			cat.Tables = append(cat.Tables, new(*table))
		}
	}
	for _, view := range old.Views {
		if !described.has(view.Place()) {
			cat.Views = append(cat.Views, view)
		}
	}
	read := setOf(described.others)
	for _, other := range old.Relations {
		if described.covered != nil && !read[other.Name] {
			cat.Relations = append(cat.Relations, other)
		}
	}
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
	return slices.Concat(bareNames(texts{}.relationsWhere(cat, locked)), namesWhere(cat.Functions, func(f *catalog.Function) string { return f.Name }, locked),
		namesWhere(cat.Domains, func(d *catalog.Domain) string { return d.Name }, locked))
}

func unreadDoubt(stamp *catalog.Stamp) *catalog.Doubt {
	if len(stamp.Unread) == 0 {
		return nil
	}
	return &catalog.Doubt{Reason: catalog.ReasonSchema, Names: stamp.Unread}
}
