package fence

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5/pgtype"
)

// idList is an array of OIDs or transaction IDs without NULLs, as PostgreSQL sends it in binary. Each item follows its length.
type idList struct{ encoded pgtype.UndecodedBytes }

const idListHeader, idListItem = 20, 8

func (l idList) len() int { return max(len(l.encoded)-idListHeader, 0) / idListItem }

func (l idList) item(i int) []byte { return l.encoded[idListHeader+idListItem*i:][4:idListItem] }

func (l idList) at(i int) uint32 { return binary.BigEndian.Uint32(l.item(i)) }

func (l idList) hash(i int) uint64 { return xxhash.Sum64(l.item(i)) }
