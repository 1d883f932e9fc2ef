package fence

import (
	"bytes"
	"encoding/gob"

	"github.com/klauspost/compress/s2"

	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// encode gives a stamp's Inventory.
func (in *inventory) encode() []byte {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(in); err != nil {
		panic(err) // It holds only strings, integers and booleans.
	}
	return s2.Encode(nil, encoded.Bytes())
}

// inventoryIn gives the one that goes with a stamp, or nil if the stamp has none of this edition.
// A server that has replayed the same log has the rows in the same places, and its slot keeps their versions from the head on.
func inventoryIn(stamp *catalog.Stamp, server catalog.Server) *inventory {
	var in inventory
	encoded, err := s2.Decode(nil, stamp.Inventory)
	if err != nil || stamp.Edition != edition || gob.NewDecoder(bytes.NewReader(encoded)).Decode(&in) != nil {
		return nil
	}
	if server != stamp.Server {
		in.Replaced = nil // Its slot may claim to keep what was cleared before.
	}
	return &in
}
