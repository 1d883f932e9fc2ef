package fence

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// systemCatalog says how the fence follows one of PostgreSQL's catalogs. The statements of a tick and of a look are
// made from these. In their SQL, x is the catalog's row.
//
// Silence needs a reason. Each row has a version unless it is spared, and bears on everyone unless it is claimed.
type systemCatalog struct {
	name string

	// inert says why no answer depends on the catalog, and no description reads it.
	inert string
	// writtenWith names another catalog. Whatever changes an answer through this one also writes the same object's row there.
	// With either of these two, no other field is set.
	writtenWith string

	// shared is set if all databases have the same rows.
	shared bool
	// from, key and version stand in for the catalog itself, its OID and its xmin.
	from, key, version string
	// joins are outer ones, so they lose no row. relation is the OID of the relation that a row belongs to, if any.
	joins    []string
	relation string
	// spared has the conditions for rows that need no version of their own. None may be NULL.
	spared []string
	// claims says what the other rows bear on. The first that fits holds.
	claims []claim
	// also has queries for what else rows bear on, in the columns of sql/versioned.sql.
	also []string

	probe probe

	// lasting says why a row that comes and goes between two looks changes no answer by itself.
	// Without it, the catalog's file in sql/passing finds such rows.
	lasting string
	// numbered is set if a stamp tells the catalog's dead rows apart by their OIDs.
	numbered *numbered
	// locked is set if a transaction adds no row without keeping a lock that sql/locked.sql finds.
	locked bool
}

// claim gives the rows that meet a condition a kind, and an expression for their bare name. One whose name is NULL does not fit.
type claim struct{ when, kind, name string }

// probe is how a tick notices a change to a catalog.
type probe struct {
	// cached looks up something that the session has cached, and that nothing else in it looks up. If that
	// scans index, PostgreSQL has dropped it from the cache. It drops a list at a change to any row of its catalog.
	cached string
	// counted is for a catalog without such a cache. Those rows are read through index, which also counts their dead rows.
	counted []reading
	// index lists all that the planner might choose.
	index string
	// read has conditions for rows whose keys and versions are only compared with the last tick's, and digest is an expression that is.
	read   []string
	digest string
	// byRelation is set if a change makes sessions forget its relation, which the probe of pg_class notices.
	byRelation bool
}

// reading is some of a catalog's rows, and an aggregate of them. In that, DIGEST is the usual one: of their keys and versions.
type reading struct{ where, digest string }

func catalogsWhere(test func(*systemCatalog) bool) []*systemCatalog {
	return slices.DeleteFunc(slices.Clone(systemCatalogs), func(c *systemCatalog) bool { return !test(c) })
}

func namesOf(catalogs []*systemCatalog) (names []string) {
	for _, c := range catalogs {
		names = append(names, c.name)
	}
	return names
}

var (
	versionedCatalogs = catalogsWhere((*systemCatalog).versioned)
	cachedCatalogs    = catalogsWhere(func(c *systemCatalog) bool { return c.probe.cached != "" })
	countedCatalogs   = catalogsWhere(func(c *systemCatalog) bool { return c.probe.counted != nil })
	numberedCatalogs  = catalogsWhere(func(c *systemCatalog) bool { return c.numbered != nil })
)

func (c *systemCatalog) versioned() bool { return c.inert == "" && c.writtenWith == "" }

// stirs reports whether a tick can tell that a row of this very catalog may have come and gone.
func (c *systemCatalog) stirs() bool { return c.probe.index != "" }

// eachCatalog gives a part of a statement for all the catalogs that have one.
func eachCatalog(part string) string {
	join := func(catalogs []*systemCatalog, separator string, text func(*systemCatalog) string) string {
		var texts []string
		for _, c := range catalogs {
			if own := text(c); own != "" {
				texts = append(texts, own)
			}
		}
		return strings.Join(texts, separator)
	}
	switch part {
	case "versions":
		return join(versionedCatalogs, unionAll, (*systemCatalog).versionsSQL)
	case "passing":
		return join(versionedCatalogs, unionAll, (*systemCatalog).passingSQL)
	case "hashes":
		return join(versionedCatalogs, unionAll, func(c *systemCatalog) string { return c.readingsSQL(c.probe.read, c.hashSQL()) })
	case "digest":
		return join(versionedCatalogs, ", ", func(c *systemCatalog) string { return c.probe.digest })
	case "dropped":
		return join(cachedCatalogs, ", ", func(c *systemCatalog) string { return fmt.Sprintf("SCANS{%s: %s} > 0", c.probe.index, c.probe.cached) })
	case "count":
		return join(countedCatalogs, ", ", (*systemCatalog).countSQL)
	case "dead":
		return join(countedCatalogs, ", ", func(c *systemCatalog) string {
			return fmt.Sprintf("DEAD_ROWS{%s: SELECT rows FROM read_%s}", c.probe.index, c.name)
		})
	case "countedDigest":
		return join(countedCatalogs, ", ", func(c *systemCatalog) string { return "(SELECT digest FROM read_" + c.name + ")" })
	}
	panic("no catalog has the part " + part)
}

const unionAll = "\nUNION ALL "

func (c *systemCatalog) keySQL() string { return cmp.Or(c.key, "x.oid::int8") }

func (c *systemCatalog) fromSQL() string { return cmp.Or(c.from, c.name) + " x" }

func (c *systemCatalog) versionsSQL() string {
	var kinds, names, wanted string
	for _, claim := range append(slices.Clone(c.claims), claim{kind: kindUnclaimed, name: "'" + c.name + "'"}) {
		when := fmt.Sprintf(" WHEN (%s) AND %s IS NOT NULL THEN ", cmp.Or(claim.when, "true"), claim.name)
		kinds, names = kinds+when+"'"+claim.kind+"'", names+when+claim.name+"::name"
	}
	if c.spared != nil {
		wanted = " WHERE NOT (" + strings.Join(c.spared, " OR ") + ")"
	}
	own := fmt.Sprintf("SELECT CASE%s END, CASE%s END, %s, %s, %s FROM %s%s", kinds, names, cmp.Or(c.relation, "0::oid"), c.keySQL(),
		cmp.Or(c.version, "x.xmin"), strings.Join(append([]string{c.fromSQL()}, c.joins...), " LEFT JOIN "), wanted)
	return strings.Join(append([]string{own}, c.also...), unionAll)
}

func (c *systemCatalog) passingSQL() string {
	if c.lasting != "" {
		return ""
	}
	query := fmt.Sprintf("SELECT '%s', kind, name::text FROM (\n%s) passing (kind, name)", c.name, readFile("passing/"+c.name))
	if c.stirs() {
		query += fmt.Sprintf(" WHERE '%s' = ANY ($2::text[])", c.name)
	}
	return query
}

func (c *systemCatalog) hashSQL() string {
	return "hashint8extended(int8in(xidout(x.xmin)), " + c.keySQL() + ")"
}

// readingsSQL selects something from the rows that meet each of some conditions.
func (c *systemCatalog) readingsSQL(conditions []string, columns string) string {
	var queries []string
	for _, where := range conditions {
		queries = append(queries, fmt.Sprintf("SELECT %s FROM %s WHERE %s", columns, c.fromSQL(), where))
	}
	return strings.Join(queries, unionAll)
}

func (c *systemCatalog) countSQL() string {
	var queries []string
	for _, r := range c.probe.counted {
		digest := strings.ReplaceAll(cmp.Or(r.digest, "DIGEST"), "DIGEST", "bit_xor("+c.hashSQL()+")")
		queries = append(queries, c.readingsSQL([]string{r.where}, "count(*), "+digest))
	}
	query := strings.Join(queries, unionAll)
	if len(c.probe.counted) > 1 {
		query = "SELECT sum(rows)::int8, bit_xor(digest) FROM (" + query + ") parts (rows, digest)"
	}
	return fmt.Sprintf("read_%s (rows, digest) AS MATERIALIZED (%s)", c.name, query)
}
