package entry

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Snapshot says which transactions a query on PostgreSQL could see. IDs have the 32 bits that the
// stream gives.
type Snapshot struct {
	// next is the first ID that had not been given out, and running lists those not yet ended.
	next    uint32
	running []uint32
}

// ParseSnapshot reads the text of a pg_snapshot, which is xmin:xmax:running,running….
func ParseSnapshot(text string) (*Snapshot, error) {
	var ids []uint32
	for field := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ':' || r == ',' }) {
		id, err := strconv.ParseUint(field, 10, 64)
		if err != nil {
			return nil, err
		}
		ids = append(ids, uint32(id))
	}
	if len(ids) < 2 {
		return nil, fmt.Errorf("%q is not a snapshot", text)
	}
	return &Snapshot{next: ids[1], running: ids[2:]}, nil
}

// Sees reports whether a committed transaction was visible. IDs wrap around.
func (s *Snapshot) Sees(id uint32) bool {
	return int32(id-s.next) < 0 && !slices.Contains(s.running, id)
}
