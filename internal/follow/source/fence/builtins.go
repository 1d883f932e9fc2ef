package fence

import (
	"context"
	_ "embed"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

// builtinsText has a line for each row of sql/builtins.sql: the releases that have it, its key, its name and
// a digest of its definition. TestEveryBuiltInIsListed writes it.
//
//go:embed builtins.txt
var builtinsText string

// builtin is one of PostgreSQL's own objects. digest is empty if its definition was not read.
type builtin struct{ name, digest string }

// listedBuiltins gives, by their keys, those that a release comes with.
func listedBuiltins(release int) map[string]builtin {
	listed := map[string]builtin{}
	for line := range strings.Lines(builtinsText) {
		if words := strings.Fields(line); slices.Contains(strings.Split(words[0], ","), strconv.Itoa(release)) {
			listed[words[1]] = builtin{name: words[2], digest: words[3]}
		}
	}
	return listed
}

// readBuiltins gives those that a database has. Unless all is set, it reads only the definitions that may have been edited.
func readBuiltins(ctx context.Context, conn *pgx.Conn, all bool) (map[string]builtin, error) {
	present := map[string]builtin{}
	var key, name string
	var definition []byte
	rows, _ := conn.Query(ctx, builtinsSQL, all)
	_, err := pgx.ForEachRow(rows, []any{&key, &name, &definition}, func() error {
		b := builtin{name: name}
		if definition != nil {
			b.digest = fmt.Sprintf("%08x", crc32.ChecksumIEEE(definition))
		}
		present[key] = b
		return nil
	})
	return present, err
}

// editedNames gives catalog.Catalog.Edited. What a vendor has added is not listed, and so does not count.
func editedNames(release int, present map[string]builtin) (names []string) {
	for key, was := range listedBuiltins(release) {
		if is, found := present[key]; !found {
			names = append(names, was.name)
		} else if is.digest != "" && is.digest != was.digest {
			names = append(names, was.name, is.name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
