package features

import (
	"context"
	"fmt"
	"slices"
)

// extension is a feature that needs one. It has a table of its own, named as the extension with "_items" after it.
type extension struct {
	name, feature string
	// value gives the column v of row i, and star that of a row that comes first for user 1.
	value, star string
	// rest follows the table's name in the query.
	rest  string
	param func(user int) string
}

const longitude, latitude = "i * 7919 % 1000 / 20.0", "i * 104729 % 1009 / 100.0"

var extensions = []extension{
	{
		"ltree", "ltree, below a path", "text2ltree(concat('top.n', i / 100, '.n', i))", "'top.n1'",
		"WHERE v <@ $1 ORDER BY v LIMIT 20", formatted("top.n%d"),
	},
	{
		"hstore", "hstore contains", "hstore('size', (i % 7)::text) || hstore('ref', 'R' || i)", "'size=>1'",
		"WHERE group_id = $1 AND v @> 'size=>1' ORDER BY id LIMIT 20", groupOf,
	},
	{
		"earthdistance", "earthdistance, nearest", "ll_to_earth(" + latitude + ", " + longitude + ")", "ll_to_earth(5, 1)",
		"WHERE group_id = $1 AND earth_box(ll_to_earth(5, $1), 3e5) @> v ORDER BY earth_distance(v, ll_to_earth(5, $1)), id LIMIT 20", groupOf,
	},
	{
		"postgis", "PostGIS, nearest", "st_point(" + longitude + ", " + latitude + ")::geography", "'POINT(1 5)'",
		"WHERE group_id = 1 AND st_dwithin(v, $1::geography, 3e5) ORDER BY st_distance(v, $1), id LIMIT 20", formatted("POINT(1.%03d 5)"),
	},
	{
		"postgis", "PostGIS, viewport", "st_point(" + longitude + ", " + latitude + ", 4326)", "'SRID=4326;POINT(1.5 5)'",
		"WHERE group_id = 1 AND v && st_makeenvelope($1, 4, 3, 6, 4326) ORDER BY id LIMIT 20", formatted("1.%03d"),
	},
	{
		"postgis", "PostGIS, territory", "st_point(" + longitude + ", " + latitude + ", 4326)", "'SRID=4326;POINT(1.5 5)'",
		"WHERE group_id = 1 AND st_contains($1::geometry, v) ORDER BY id LIMIT 20", formatted("SRID=4326;POLYGON((0.0013 0,9.%03d1 1.007,0.7003 9.011,0.0013 0))"),
	},
	{
		"vector", "pgvector, nearest", "ARRAY(SELECT (i * d * 7919 + i / 7 * d * d) % 97 / 64.0 FROM generate_series(1, 8) d)::vector", "'[1,0,0,0,0,0,0,1]'",
		"WHERE group_id = 1 ORDER BY v <=> $1, id LIMIT 20", formatted("[%d, 0, 0, 0, 0, 0, 0, 1]"),
	},
}

// addExtensions seeds the table of each extension that is asked for, and that the database can install.
func (r *run) addExtensions(ctx context.Context) error {
	if r.DB == "" {
		return nil
	}
	available := r.db.ExecParams(ctx, "SELECT name FROM pg_available_extensions", nil, nil, nil, nil).Read()
	for i, e := range extensions {
		if !r.Only.MatchString(e.feature) || !slices.ContainsFunc(available.Rows, func(row [][]byte) bool { return string(row[0]) == e.name }) {
			continue
		}
		table := fmt.Sprintf("%s_items_%d", e.name, i)
		if err := r.exec(ctx, fmt.Sprintf(`CREATE EXTENSION IF NOT EXISTS %s CASCADE;
			CREATE TABLE %s AS SELECT i AS id, 1 + i %% %d AS group_id, %s AS v FROM generate_series(1::bigint, %d) i;
			ALTER TABLE %[2]s ADD PRIMARY KEY (id); CREATE INDEX ON %[2]s (group_id); GRANT SELECT ON %[2]s TO PUBLIC; ANALYZE %[2]s`,
			e.name, table, groups, e.value, r.Rows)); err != nil {
			return fmt.Errorf("%s: %w", e.feature, err)
		}
		r.drop = "DROP TABLE " + table + ";" + r.drop
		r.features = append(r.features, feature{
			name: e.feature, sql: "SELECT id, v FROM " + table + " " + e.rest, param: e.param,
			do: "INSERT INTO " + table + " VALUES (0, 1, " + e.star + ")", undo: "DELETE FROM " + table + " WHERE id = 0",
		})
	}
	if available.Err != nil { // A stand-in has no such view.
		r.Log.Info("leaving out the extensions and own types", "reason", available.Err)
		return nil
	}
	return r.addOwnTypes(ctx)
}
