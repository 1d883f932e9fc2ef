package fence

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

const (
	coverageSQL     = "SELECT id, kind = 'p', coalesce(refusal, ''), coalesce(publication, '') FROM fanlight.coverage"
	someCoverageSQL = `SELECT id, kind = 'p', coalesce(hazard, nullif(exclusion, ''), denial, ''), coalesce(publication, '')
		FROM unnest($1::oid[], $2::text[]) asked (wanted, exclusion), LATERAL (SELECT * FROM fanlight.standing WHERE id = wanted OFFSET 0) one`
)

// coveredBefore is a catalog whose coverage holds, apart from that of some tables.
type coveredBefore struct {
	catalog *catalog.Catalog
	moved   []uint32
	// namesChanged is set if a function, a type or a cast has.
	namesChanged bool
	// described has the tables that the look has described again.
	described []*catalog.Table
}

// coverage says which tables are followed, and what their rows depend on.
type coverage struct {
	tables []tableCoverage
	rows   []byte
	bounds []printedBound
	// rest, if set, answers for the tables that are not listed.
	rest *catalog.Stamp
}

// tableCoverage is a row of the view fanlight.coverage.
type tableCoverage struct {
	ID                   uint32
	Partitioned          bool
	Refusal, Publication string
}

// readCoverage takes nil to read every table's.
func (c *coverage) readCoverage(ctx context.Context, conn *pgx.Conn, before *coveredBefore) error {
	if before != nil {
		ids, exclusions, err := before.outdated(ctx, conn)
		if err != nil {
			return err
		}
		if len(ids) <= maxMoved {
			c.rest = before.catalog.Stamp
			return withIndexPlans(ctx, conn, func() error {
				return c.readBy(ctx, conn, pgx.QueuedQuery{SQL: someCoverageSQL, Arguments: []any{ids, exclusions}},
					pgx.QueuedQuery{SQL: boundsSQL + " AND c.oid = ANY ($1::oid[]) AND inhrelid = ANY ($1)", Arguments: []any{ids}})
			})
		}
	}
	return c.readBy(ctx, conn, pgx.QueuedQuery{SQL: coverageSQL}, pgx.QueuedQuery{SQL: boundsSQL})
}

func (c *coverage) readBy(ctx context.Context, conn *pgx.Conn, tables, bounds pgx.QueuedQuery) (err error) {
	rows, _ := conn.Query(ctx, tables.SQL, tables.Arguments...)
	if c.tables, err = pgx.CollectRows(rows, pgx.RowToStructByPos[tableCoverage]); err != nil {
		return err
	}
	rows, _ = conn.Query(ctx, bounds.SQL, bounds.Arguments...)
	if c.bounds, err = pgx.CollectRows(rows, pgx.RowToStructByPos[printedBound]); err != nil {
		return err
	}
	var ids []uint32
	for _, t := range c.tables {
		if t.Refusal == "" && !t.Partitioned {
			ids = append(ids, t.ID)
		}
	}
	return conn.QueryRow(ctx, rowsSQL, ids).Scan(&c.rows)
}

// outdated lists the tables to ask about, each with why it is excluded. A grant or a policy anywhere can change that.
func (b *coveredBefore) outdated(ctx context.Context, conn *pgx.Conn) (ids []uint32, exclusions []string, err error) {
	excluded, err := b.readExclusions(ctx, conn)
	stamp := b.catalog.Stamp
	respelled := func(typ uint32) bool { // A composite type may be a table's.
		return b.namesChanged || len(stamp.Spellings[typ]) == 0 || slices.ContainsFunc(stamp.Spellings[typ], func(item string) bool { return !strings.Contains(item, " ") })
	}
	ids = slices.Clone(b.moved)
	for _, table := range b.catalog.Tables {
		if rows := stamp.Rows[table.ID]; excluded != nil && excluded[uint32(table.ID)] != table.Unsupported ||
			rows != nil && slices.ContainsFunc(rows.Spelled, respelled) {
			ids = append(ids, uint32(table.ID))
		}
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	for _, id := range ids {
		exclusions = append(exclusions, excluded[id])
	}
	return ids, exclusions, err
}

// readExclusions gives nil if the moved tables are wanted, and can have brought no other within reach. One may have gone
// beyond reach. The publisher then drops it, which moves it.
func (b *coveredBefore) readExclusions(ctx context.Context, conn *pgx.Conn) (excluded map[uint32]string, err error) {
	var plain bool
	if b.reachesNothingNew() {
		err = conn.QueryRow(ctx, "SELECT fanlight.plainly_wanted($1)", b.moved).Scan(&plain)
	}
	if err != nil || plain {
		return nil, err
	}
	excluded = map[uint32]string{}
	var id uint32
	var reason string
	rows, _ := conn.Query(ctx, "SELECT id, exclusion FROM fanlight.exclusions()")
	_, err = pgx.ForEachRow(rows, []any{&id, &reason}, func() error {
		excluded[id] = reason
		return nil
	})
	return excluded, err
}

// reachesNothingNew reports whether the moved tables are new or were served, and have only policies that a served table had.
func (b *coveredBefore) reachesNothingNew() bool {
	moved, policies := setOf(b.moved), map[string]bool{}
	for _, table := range b.catalog.Tables {
		served := table.Unsupported == ""
		if moved[uint32(table.ID)] && !served {
			return false
		}
		for _, policy := range table.Policies {
			policies[policy.Using] = policies[policy.Using] || served && table.RowSecurity
		}
	}
	return !b.namesChanged && !slices.ContainsFunc(b.described, func(table *catalog.Table) bool {
		return slices.ContainsFunc(table.Policies, func(policy *catalog.Policy) bool { return !policies[policy.Using] || policy.Using == lockedText })
	})
}

func followed(table *catalog.Table) bool { return table.Unsupported == "" && !table.Partitioned }

func (c *coverage) cover(cat *catalog.Catalog) error {
	tables := tablesByID(cat)
	for _, table := range cat.Tables {
		table.Copying = 0
	}
	for _, t := range c.tables {
		if table := tables[catalog.TableID(t.ID)]; table != nil {
			table.Unsupported, table.Publication = t.Refusal, ""
			if t.Refusal == "" && keyedByNames(table) {
				table.Unsupported = "its rows are identified by a column such as regclass, whose text changes when an object is renamed"
			}
			if followed(table) {
				table.Publication = t.Publication
			}
		}
	}
	for _, b := range c.bounds {
		if table := tables[catalog.TableID(b.ID)]; table != nil && table.Bound == nil {
			table.Bound = b.of(table)
		}
	}
	cat.Stamp.Rows, cat.Stamp.Spellings = nil, nil
	err := json.Unmarshal(c.rows, cat.Stamp)
	maps.DeleteFunc(cat.Stamp.Rows, func(id catalog.TableID, _ *catalog.Rows) bool { return tables[id] == nil || !followed(tables[id]) })
	if c.rest != nil {
		c.keepRows(cat)
	}
	return err
}

// keepRows gives the tables that were not asked about what sql/rows.sql would.
func (c *coverage) keepRows(cat *catalog.Catalog) {
	all, spellings := make(map[catalog.TableID]*catalog.Rows, len(cat.Tables)), map[uint32][]string{}
	for _, table := range cat.Tables {
		if old := c.rest.Rows[table.ID]; old != nil && followed(table) && cat.Stamp.Rows[table.ID] == nil {
			rows := old.Settled()
			rows.Unwritten, rows.Libraries = false, ""
			all[table.ID] = rows
			for _, typ := range rows.Spelled {
				spellings[typ] = c.rest.Spellings[typ]
			}
		}
	}
	maps.Copy(all, cat.Stamp.Rows)
	maps.Copy(spellings, cat.Stamp.Spellings)
	cat.Stamp.Rows, cat.Stamp.Spellings = all, spellings
}

func keyedByNames(table *catalog.Table) bool {
	for i, column := range table.Columns {
		if column.Type.Naming && !table.Partitioned && (len(table.Key) == 0 || slices.Contains(table.Key, i)) {
			return true
		}
	}
	return false
}
