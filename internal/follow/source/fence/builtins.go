package fence

import (
	"context"
	_ "embed"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
)

// builtins has a line for each OID of a built-in object, with the names that any release gives it.
// TestEveryBuiltInIsListed writes it.
//
//go:embed builtins.txt
var builtins string

var builtinNames = sync.OnceValue(func() map[uint32][]string {
	names := map[uint32][]string{}
	for line := range strings.Lines(builtins) {
		words := strings.Fields(line)
		id, _ := strconv.Atoi(words[0]) // The test compares the list with PostgreSQL's.
		names[uint32(id)] = words[1:]
	}
	return names
})

// readRenamed gives catalog.Catalog.Renamed. An OID that is not listed is a vendor's addition.
func readRenamed(ctx context.Context, conn *pgx.Conn) (renamed []string, err error) {
	var id uint32
	var name string
	var atHome bool
	rows, _ := conn.Query(ctx, builtinsSQL, false)
	_, err = pgx.ForEachRow(rows, []any{&id, &name, &atHome}, func() error {
		if names := builtinNames()[id]; names != nil && (!atHome || !slices.Contains(names, name)) {
			renamed = append(append(renamed, name), names...)
		}
		return nil
	})
	return slices.Compact(slices.Sorted(slices.Values(renamed))), err
}
