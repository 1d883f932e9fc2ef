package features

import (
	"context"
	"slices"
)

// ownTypes has what a stand-in cannot create, and onOwnTypes the features that need it.
const (
	ownTypes = `CREATE TYPE release AS (major int, minor int);
		CREATE FUNCTION former(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1';
		CREATE AGGREGATE first (anyelement) (sfunc = former, stype = anyelement);
		CREATE TABLE devices AS SELECT id, group_id, ROW(m, n)::release AS release, inet '10.0.0.0' + n AS address FROM items;
		ALTER TABLE devices ADD PRIMARY KEY (id); CREATE INDEX ON devices (group_id); GRANT SELECT ON devices TO PUBLIC; ANALYZE devices`
	dropOwnTypes = "DROP TABLE devices; DROP TYPE release; DROP FUNCTION former CASCADE;"

	devices      = "SELECT * FROM devices WHERE group_id = $1 "
	addDevice    = "INSERT INTO devices VALUES (0, 1, (2000, 0), '10.0.0.0')"
	removeDevice = "DELETE FROM devices WHERE id = 0"
)

var onOwnTypes = []feature{
	{name: "own type, top 20 by a field", sql: devices + "ORDER BY (release).major DESC, id LIMIT 20", param: groupOf, do: addDevice, undo: removeDevice},
	{name: "own aggregate", sql: "SELECT level, first(n ORDER BY at DESC) FROM items WHERE owner_id = $1 GROUP BY level ORDER BY level", param: own},
	{name: "addresses in a network", sql: devices + "AND address << '10.0.0.0/16' ORDER BY address, id LIMIT 20", param: groupOf, do: addDevice, undo: removeDevice},
}

func (r *run) addOwnTypes(ctx context.Context) error {
	if !slices.ContainsFunc(onOwnTypes, func(f feature) bool { return r.Only.MatchString(f.name) }) {
		return nil
	}
	if err := r.exec(ctx, ownTypes); err != nil {
		return err
	}
	r.drop, r.features = dropOwnTypes+r.drop, append(r.features, onOwnTypes...)
	return nil
}
