package fence

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/follow/source/decode"
	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/follow/source/zones"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Describe gives the catalog at the snapshot of the transaction that conn is in, and ends that transaction.
// It marks the tables that cannot be copied at that snapshot. The session must be new, since it shows the settings.
func Describe(ctx context.Context, conn *pgx.Conn) (*catalog.Catalog, error) {
	return describeAll(ctx, conn, zones.Survey, nil)
}

// describeAll takes the catalog that is being audited, or nil. An audit gives up at the first failure, and takes over what only the history tells.
func describeAll(ctx context.Context, conn *pgx.Conn, survey func(context.Context, *pgx.Conn) (string, error), audited *catalog.Catalog) (cat *catalog.Catalog, err error) {
	if _, err := conn.Exec(ctx, "SAVEPOINT describing"); err != nil {
		return nil, err
	}
	var loaded time.Time
	var read *description
	var settings fields
	stamp, old := &catalog.Stamp{Edition: edition, Narrow: true}, &catalog.Catalog{OrderSecret: catalog.NewOrderSecret()}
	if audited != nil {
		stamp.Narrow, old = audited.Stamp.Narrow, &catalog.Catalog{Tables: audited.Tables, MixedZones: audited.MixedZones, OrderSecret: audited.OrderSecret}
	}
	attempt := func() error {
		session, err := awaitTold(ctx, conn)
		if err != nil {
			return err
		}
		var b batch
		var shares map[share]int64
		b.Queue("SELECT pg_conf_load_time()").QueryRow(scan(&loaded))
		askServer(&b, &stamp.Server)
		stamp.Versions, shares = askDigests(&b, versionsSQL)
		if err = b.send(ctx, conn); err != nil {
			return err
		}
		in := askInventory(&b, shares, nil)
		stamp.Known, _ = askKnown(&b, releaseOf(conn), nil)
		b.Queue(fieldsOf(settingsSQL)).QueryRow(scan(&settings))
		read = askDescription(&b, session, scope{all: true})
		if err = b.send(ctx, conn); err == nil {
			err = in.completeColumns(ctx, conn, nil)
		}
		stamp.Inventory = in.encode()
		return err
	}
	var failed failures
	for err := attempt(); err != nil; err = attempt() {
		if _, undoErr := conn.Exec(ctx, "ROLLBACK TO describing"); undoErr != nil || audited != nil {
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
		if err = (&libraryQuestion{server: stamp.Server}).ask(ctx, conn, settings); err != nil {
			return err
		}
		if cat, err = read.assemble(old, stamp, settings); err == nil {
			cat.Zones, err = survey(ctx, conn)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	noteLibraries(cat)
	markUnpublished(cat)
	cat.Doubt = unreadDoubt(stamp)
	return cat, nil
}

func markUnpublished(cat *catalog.Catalog) {
	for _, table := range cat.Tables {
		if followed(table) && table.Publication == "" {
			table.Copying = 1
		}
	}
	cat.FitBacklog()
}

// scope says what to describe again.
type scope struct {
	all bool
	// names is for all that is no table, view, role or setting.
	names bool
	// The relations are those with one of the bare names or in one of the places. ids lists those that exist.
	bare   map[string]bool
	places map[catalog.Place]bool
	ids    []uint32
	// samePolicies has those of them that have not changed, and use nothing that has. Their policies, and any
	// function, print as they did unless mentionsChange holds for them. It is nil if all is set.
	samePolicies   map[catalog.TableID]bool
	mentionsChange func(text []byte) bool
}

func (s scope) has(place catalog.Place) bool { return s.bare[place.Name] || s.places[place] }

// relationsByIDSQL is fanlight.described_relations for some OIDs.
const relationsByIDSQL = `SELECT fanlight.described_relations('{}'::text[]) || jsonb_build_object(
	'tables', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_tables WHERE oid IN (SELECT unnest($1::oid[]))),
	'views', (SELECT jsonb_agg(description ORDER BY oid) FROM fanlight.described_views WHERE oid IN (SELECT unnest($1::oid[]))))`

// fields holds some of a catalog document's.
type fields map[string]json.RawMessage

var settingsSQL = "SELECT fanlight.described_settings() FROM " + setup.EditionGuard

type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// fieldsOf strips only the nulls inside fields, since one that has become empty must replace the old one.
func fieldsOf(sql string) string {
	return "SELECT json_object_agg(key, jsonb_strip_nulls(value)) FROM jsonb_each((" + sql + "))"
}

func readFields(ctx context.Context, db querier, sql string, args ...any) (read fields, err error) {
	err = db.QueryRow(ctx, fieldsOf(sql), args...).Scan(&read)
	return read, err
}

// description is what one snapshot says of the parts in a scope.
//
// PostgreSQL prints definitions with the latest names, not the snapshot's. So a text may be wrong if
// something has been renamed since, and the next look reads it again.
type description struct {
	scope
	fields fields
	// builtins and supports are read with the names.
	builtins map[string]builtin
	supports []support
	// coverage says which tables are followed, and rows what their rows depend on. A grant anywhere can change that.
	coverage []coverage
	rows     []byte
	bounds   []printedBound
	holding  holding
}

// coverage is a row of the view of that name.
type coverage struct {
	ID                   uint32
	Partitioned          bool
	Refusal, Publication string
}

// The statements of a description.
var (
	allRelationsSQL, someRelationsSQL = fieldsOf("SELECT fanlight.described_relations(NULL::text[])"), fieldsOf(relationsByIDSQL)
	namesSQL                          = fieldsOf("SELECT fanlight.described_names()")
	// coverageSQL reads that view once, for itself and for sql/rows.sql.
	coverageSQL = `WITH covered AS MATERIALIZED (
		SELECT id::int8, kind = 'p' AS partitioned, coalesce(refusal, '') AS refusal, coalesce(publication, '') AS publication FROM fanlight.coverage
	), followed AS MATERIALIZED (SELECT array_agg(id::oid) FROM covered WHERE refusal = '' AND NOT partitioned)
	SELECT (SELECT json_agg(covered) FROM covered), (` + strings.ReplaceAll(rowsSQL, "$1", "(TABLE followed)") + ")"
)

// askDescription gives one that the batch fills, in the transaction of a session that has been told.
func askDescription(b *batch, _ toldSession, s scope) *description {
	d := &description{scope: s}
	if s.all {
		b.Queue(allRelationsSQL).QueryRow(scan(&d.fields))
	} else {
		b.Queue(someRelationsSQL, s.ids).QueryRow(scan(&d.fields))
	}
	if s.all || s.names {
		b.Queue(namesSQL).QueryRow(func(row pgx.Row) error {
			var names fields
			err := row.Scan(&names)
			maps.Copy(d.fields, names)
			return err
		})
		d.builtins = askBuiltins(b, false)
		b.Queue(supportsSQL).Query(collect(&d.supports))
	}
	b.Queue(boundsSQL).Query(collect(&d.bounds))
	b.Queue(holdingSQL).QueryRow(scan(&d.holding))
	b.Queue(coverageSQL).QueryRow(scan(&d.coverage, &d.rows))
	return d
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
	if isLocked(text) {
		d.keepDefinitions(cat, old)
		stamp.Unread = slices.Sorted(slices.Values(unread(cat)))
	}
	if d.builtins != nil {
		cat.Edited = editedNames(listedBuiltins(cat.Release), d.builtins)
		noteAlteredSupports(cat, d.supports)
	}
	if !d.all {
		keepOthers(cat, old, d.scope)
	}
	slices.SortFunc(cat.Tables, func(a, b *catalog.Table) int { return cmp.Compare(a.ID, b.ID) })
	slices.SortFunc(cat.Views, func(a, b *catalog.View) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Schema, b.Schema))
	})
	cat.Stamp = stamp
	return cat, d.cover(cat, old)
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
}

func followed(table *catalog.Table) bool { return table.Unsupported == "" && !table.Partitioned }

func (d *description) cover(cat, old *catalog.Catalog) error {
	tables, holdsEdited := tablesByID(cat), holdsEditedType(cat)
	for _, c := range d.coverage {
		if table := tables[catalog.TableID(c.ID)]; table != nil {
			table.Unsupported, table.Publication, table.Copying = c.Refusal, "", 0
			if c.Refusal == "" && keyedByNames(table) {
				table.Unsupported = "its rows are identified by a column such as regclass, whose text changes when an object is renamed"
			}
			if c.Refusal == "" && slices.ContainsFunc(table.Columns, holdsEdited) {
				table.Unsupported = "it may hold values of an extension's type whose input or output function has been altered"
			}
			if followed(table) {
				table.Publication = c.Publication
			}
		}
	}
	if err := json.Unmarshal(d.rows, cat.Stamp); err != nil {
		return err
	}
	for _, b := range d.bounds {
		if table := tables[catalog.TableID(b.ID)]; table != nil && table.Bound == nil {
			table.Bound = b.of(table)
		}
	}
	d.holding.markColumns(cat, old)
	maps.DeleteFunc(cat.Stamp.Rows, func(id catalog.TableID, _ *catalog.Rows) bool { return tables[id] == nil || !followed(tables[id]) })
	return nil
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
