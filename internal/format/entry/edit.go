package entry

import (
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// storedEdit is the kind under which an op of NewEdit is stored. Release 0.2.0 cannot read it.
const storedEdit = Replay + 1

// NewEdit makes a SetCatalog that is stored as its difference from the catalog before, which New holds.
// Once decoded it has no Catalog: ask CatalogAfter.
func NewEdit(before, after *catalog.Catalog) Op {
	return Op{Kind: SetCatalog, Catalog: after, New: value.Row(before.EditTo(after))}
}

// IsEdit reports whether the op is from NewEdit.
func (op *Op) IsEdit() bool { return op.Kind == SetCatalog && op.New != "" }

// CatalogAfter gives the catalog that a SetCatalog leaves.
func (op *Op) CatalogAfter(before *catalog.Catalog) (*catalog.Catalog, error) {
	if op.IsEdit() {
		return before.WithEdit([]byte(op.New))
	}
	return op.Catalog, nil
}
