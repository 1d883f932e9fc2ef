package fence

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A row that was altered or dropped leaves a dead row too, for as long as the slot holds it. Its OID tells it
// from one that came and went: a stamp has seen it alive, and so versions show all that became of it.
// A catalog whose dead rows all have such OIDs has hidden nothing.

// numbered is for a catalog whose rows are identified by OIDs.
type numbered struct {
	// identity is the column with those and index the one on it, if they are not the usual ones.
	identity, index string
	// objects is the catalog that has those OIDs, if it is another.
	objects string
	// since is the first release in which the rows have OIDs.
	since int
	// mover is the kind of version that changes if a known row takes another name or place for a while.
	mover string
}

// statement fills in a statement about any numbered catalog.
func (c *systemCatalog) statement(sql string) string {
	n := c.numbered
	return strings.NewReplacer("CATALOG", cmp.Or(c.from, c.name), "OBJECTS", cmp.Or(n.objects, c.from, c.name), "IDENTITY", cmp.Or(n.identity, "oid"), "INDEX", cmp.Or(n.index, c.name+"_oid_index")).Replace(sql)
}

// askKnown gives the next stamp's Known and Dropped, which the batch fills. It is sent in the transaction that read the versions.
func askKnown(b *batch, release int, before map[string]string) (known, dropped map[string]string) {
	known, dropped = map[string]string{}, map[string]string{}
	for _, n := range numberedCatalogs {
		if release >= n.numbered.since {
			b.Queue(n.statement(knownSQL), cmp.Or(before[n.name], "{}")).QueryRow(func(row pgx.Row) error {
				var ids, gone string
				err := row.Scan(&ids, &gone)
				known[n.name], dropped[n.name] = ids, gone
				return err
			})
		}
	}
	return known, dropped
}

// askExplained has a batch call explained if a stamp knows all the dead rows of a catalog. changed is how the versions differ from it.
func askExplained(b *batch, stamp *catalog.Stamp, changed changes, name string, explained func()) {
	i := slices.IndexFunc(numberedCatalogs, func(c *systemCatalog) bool { return c.name == name })
	if i < 0 || stamp.Known[name] == "" {
		return
	}
	n, mover := numberedCatalogs[i], numberedCatalogs[i].numbered.mover
	known := stamp.Known[name]
	if slices.ContainsFunc(changed[mover], func(name string) bool { _, was := stamp.Versions[mover+" "+name]; return was }) {
		known = stamp.Dropped[name] // Any other may have moved.
	}
	if known == "" || mover == kindName && len(changed[kindEdited]) > 0 {
		return
	}
	for range 2 { // The first clears the dead rows that nobody needs.
		b.Queue(n.statement(unseenSQL), known).QueryRow(func(row pgx.Row) error {
			var unseenDeadRows bool
			err := row.Scan(&unseenDeadRows)
			if err == nil && !unseenDeadRows {
				explained()
			}
			return err
		})
	}
}
