package fence

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A row that was altered or dropped leaves a dead row too, for as long as the slot holds it. Its OID tells it
// from one that came and went: a stamp has seen it alive, and so versions show all that became of it.
// A catalog whose dead rows all have such OIDs has hidden nothing.

// numbered is a catalog whose rows are identified by OIDs.
type numbered struct {
	name string
	// identity is the column with those and index the one on it, if they are not the usual ones.
	identity, index string
	// since is the first release in which the rows have OIDs.
	since int
	// mover is the kind of version that changes if a known row takes another name or place for a while.
	mover string
}

var numberedCatalogs = []numbered{
	{name: "pg_policy"},
	{name: "pg_inherits", identity: "inhrelid", index: "pg_inherits_relid_seqno_index", mover: kindRelation},
	{name: "pg_auth_members", since: 16},
	{name: "pg_cast"},
	{name: "pg_opclass"},
	{name: "pg_constraint"},
	{name: "pg_proc", mover: kindName},
	{name: "pg_operator", mover: kindName},
	{name: "pg_collation", mover: kindName},
}

func (n numbered) statement(sql string) string {
	return strings.NewReplacer("CATALOG", n.name, "IDENTITY", cmp.Or(n.identity, "oid"), "INDEX", cmp.Or(n.index, n.name+"_oid_index")).Replace(sql)
}

// A long multirange only has the new rows appended, each look's after a space, until there have been maxAppended of those.
const (
	longKnownBytes = 4 << 10
	maxAppended    = 200
	newRowsSQL     = `SELECT coalesce(string_agg(concat(',[', IDENTITY, ',', IDENTITY, ']'), ''), '') FROM CATALOG
		WHERE age(xmin) <= (SELECT age($1::xid)) AND (IDENTITY >= 16384) IS TRUE`
)

// knownUntil gives a transaction before which the stamp knows every row, or zero.
func (f *finding) knownUntil() uint32 {
	if f.allMoved || !f.earlier.knowsRows {
		return 0
	}
	return uint32(f.earlier.unseenFrom)
}

// readKnown gives the next catalog.Stamp.Known, in the transaction that read its versions.
func readKnown(ctx context.Context, conn *pgx.Conn, before map[string]string, until uint32) (map[string]string, error) {
	var release int
	if err := conn.QueryRow(ctx, "SELECT to_number(current_setting('server_version_num'), '999999')::int / 10000").Scan(&release); err != nil {
		return nil, err
	}
	known := map[string]string{}
	var batch pgx.Batch
	for _, n := range numberedCatalogs {
		switch old := before[n.name]; {
		case until != 0 && len(old) >= longKnownBytes && strings.Count(old, " ") < maxAppended:
			batch.Queue(n.statement(newRowsSQL), until).QueryRow(func(row pgx.Row) error {
				var added string
				err := row.Scan(&added)
				known[n.name] = strings.TrimSuffix(old, "}") + " " + added + "}"
				return err
			})
		case release >= n.since:
			batch.Queue(n.statement(knownSQL), cmp.Or(before[n.name], "{}")).QueryRow(func(row pgx.Row) error {
				var ids string
				err := row.Scan(&ids)
				known[n.name] = ids
				return err
			})
		}
	}
	return known, conn.SendBatch(ctx, &batch).Close()
}

// explains reports whether a stamp knows all the dead rows of a catalog. changed is how the versions differ from it.
func explains(ctx context.Context, conn *pgx.Conn, stamp *catalog.Stamp, changed changes, name string) (bool, error) {
	i := slices.IndexFunc(numberedCatalogs, func(n numbered) bool { return n.name == name })
	if i < 0 || stamp.Known[name] == "" {
		return false, nil
	}
	n := numberedCatalogs[i]
	if n.mover == kindName && len(changed[kindEdited]) > 0 || slices.ContainsFunc(changed[n.mover], func(name string) bool { _, was := stamp.Versions[n.mover+" "+name]; return was }) {
		return false, nil
	}
	var unseenDeadRows bool
	err := conn.QueryRow(ctx, n.statement(unseenSQL), stamp.Known[name]).Scan(&unseenDeadRows)
	if err == nil && unseenDeadRows { // That has cleared the dead rows that nobody needs.
		err = conn.QueryRow(ctx, n.statement(unseenSQL), stamp.Known[name]).Scan(&unseenDeadRows)
	}
	return !unseenDeadRows, err
}
