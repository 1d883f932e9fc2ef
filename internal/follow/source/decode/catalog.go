package decode

import (
	"errors"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// Catalog reads a catalog document, and checks what decoding rows relies on.
func Catalog(document string) (*catalog.Catalog, error) {
	cat, err := catalog.Decode([]byte(document))
	if err != nil {
		return nil, err
	}
	for _, table := range cat.Tables {
		if table == nil || slices.Contains(table.Columns, nil) ||
			slices.ContainsFunc(table.Key, func(i int) bool { return i < 0 || i >= len(table.Columns) }) {
			return nil, errors.New("the catalog describes a table wrongly")
		}
	}
	return cat, nil
}
