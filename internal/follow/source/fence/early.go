package fence

import (
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// OpenDuringChange reports whether a transaction with some decode.Commit.SentFrom, which commits under a
// catalog or a later one, fails with ErrOpenDuringChange.
func OpenDuringChange(sentFrom lsn.Position, cat *catalog.Catalog) bool {
	return sentFrom != 0 && sentFrom <= cat.Stamp.Changed
}
