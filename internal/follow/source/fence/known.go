package fence

import (
	"cmp"
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A row that was altered or dropped leaves a grave too, for as long as the slot holds it. Its OID tells it
// from one that came and went: a stamp has seen it alive, and so versions show all that became of it.
// A catalog whose graves all have such OIDs has hidden nothing.

// numbered is a catalog whose rows have OIDs.
type numbered struct {
	name string
	// watched picks the rows that have versions, and since is the first release in which they have OIDs.
	watched string
	since   int
	// renames is set if a known row can hide another by taking its name for a while.
	renames bool
}

var numberedCatalogs = []numbered{
	{name: "pg_policy"},
	{name: "pg_auth_members", since: 16},
	{name: "pg_cast"},
	{name: "pg_opclass"},
	{name: "pg_constraint", watched: "contypid <> 0"},
	{name: "pg_proc", renames: true},
	{name: "pg_operator", renames: true},
	{name: "pg_collation", renames: true},
}

func (n numbered) statement(sql string) string {
	return strings.NewReplacer("CATALOG", n.name, "WATCHED", cmp.Or(n.watched, "true")).Replace(sql)
}

// readKnown gives the next catalog.Stamp.Known, in the transaction that read its versions.
func readKnown(ctx context.Context, conn *pgx.Conn, release int, before map[string]string) (map[string]string, error) {
	known := map[string]string{}
	var batch pgx.Batch
	for _, n := range numberedCatalogs {
		if release >= n.since {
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

// explains reports whether a stamp knows all the graves of a catalog. Unless renamed is set, no row that
// it knows can have had another name since.
func explains(ctx context.Context, conn *pgx.Conn, stamp *catalog.Stamp, name string, renamed bool) (bool, error) {
	for _, n := range numberedCatalogs {
		if known := stamp.Known[name]; n.name == name && known != "" && (!n.renames || !renamed) {
			var strangers bool
			err := conn.QueryRow(ctx, n.statement(strangersSQL), known).Scan(&strangers)
			if err == nil && strangers { // That has cleared the graves that nobody needs.
				err = conn.QueryRow(ctx, n.statement(strangersSQL), known).Scan(&strangers)
			}
			return !strangers, err
		}
	}
	return false, nil
}
