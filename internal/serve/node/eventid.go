package node

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// eventID is all that a stream needs to go on after an event, on any node.
//
// Its bytes are the number of results, a hash and a mark for each, the history, the commit time, and the seal,
// which begins with the position. Only the seal is signed. The rest is the caller's word, as in any resume.
type eventID struct {
	protocol.Standpoint
	results []resultMark
	seal    []byte
}

// resultMark is what an ID says of one result.
type resultMark struct {
	hash  uint32
	stale bool
}

const (
	markBytes       = 5
	standpointBytes = 16
)

var errEventID = sqlerr.New(sqlerr.ProtocolViolation, "Last-Event-ID is not the ID of an event: leave it out to start with whole results")

func (id *eventID) appendText(dst []byte) []byte {
	raw := append(make([]byte, 0, 128), byte(len(id.results)))
	for _, result := range id.results {
		raw = append(binary.BigEndian.AppendUint32(raw, result.hash), 0)
		if result.stale {
			raw[len(raw)-1] = 1
		}
	}
	raw = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(raw, uint64(id.History)), uint64(id.CommitMicros))
	return base64.RawURLEncoding.AppendEncode(dst, append(raw, id.seal...))
}

func parseEventID(text string) (*eventID, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) == 0 || len(raw) <= 1+markBytes*int(raw[0])+standpointBytes {
		return nil, errEventID
	}
	id := &eventID{results: make([]resultMark, raw[0])}
	raw = raw[1:]
	for i := range id.results {
		id.results[i], raw = resultMark{binary.BigEndian.Uint32(raw), raw[markBytes-1] != 0}, raw[markBytes:]
	}
	id.History, id.CommitMicros = lsn.History(binary.BigEndian.Uint64(raw)), int64(binary.BigEndian.Uint64(raw[8:]))
	id.seal = raw[standpointBytes:]
	position, size := binary.Uvarint(id.seal)
	id.Position = lsn.Position(position)
	if size <= 0 || id.History == 0 {
		return nil, errEventID
	}
	return id, nil
}
