package protocol

import (
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/base/lsn"
)

// MaxParams bounds a query's parameters, as PostgreSQL does. A request with more gives ErrTooLong.
const MaxParams = 65535

// RequestKind is the first byte of a message from a client.
type RequestKind byte

// The requests, with the fields of Request that each uses.
const (
	RequestHello       RequestKind = 1 + iota // Token, Merge, Recall, History, Position, CommitMicros, Resumes
	RequestResume                             // ID, SQL, Params, Cursor, Hash, Summary
	RequestSubscribe                          // ID, SQL, Params, Position, Summary
	RequestUnsubscribe                        // ID
	RequestRefresh                            // Token
	RequestPing                               // Position
	RequestAwait                              // Position
	RequestReceipt                            // ID, Receipt, History, Position
	RequestSpare                              // none
	RequestWatch                              // Node
)

// Request is a message from a client.
type Request struct {
	Kind  RequestKind
	Token string
	Merge bool
	// Recall asks for the rows of each resume whose hash is right, in RecordHeld.
	Recall bool
	// History is zero in the hello of a client that has no position yet.
	History  lsn.History
	Position lsn.Position
	// CommitMicros is the time that came with a hello's position.
	CommitMicros int64
	// Resumes is the number of resume requests that follow a hello.
	Resumes int
	ID      uint32
	SQL     string
	Params  Row
	Cursor  string
	Hash    uint32
	// Summary is nil unless the client can take a patch.
	Summary *Summary
	// Receipt is the text that receipt.SQL gave.
	Receipt string
	Node    NodeID
}

// Append appends the request's encoding.
func (r *Request) Append(dst []byte) []byte {
	dst = append(dst, byte(r.Kind))
	switch r.Kind {
	case RequestHello:
		dst = AppendString(binary.AppendUvarint(dst, Version), r.Token)
		dst = binary.LittleEndian.AppendUint64(append(dst, flag(r.Merge)|flag(r.Recall)<<1), uint64(r.History))
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(r.Position)), r.CommitMicros)
		return binary.AppendUvarint(dst, uint64(r.Resumes))
	case RequestResume:
		return r.Summary.append(binary.AppendUvarint(AppendString(r.appendQuery(dst), r.Cursor), uint64(r.Hash)))
	case RequestSubscribe:
		return r.Summary.append(binary.AppendUvarint(r.appendQuery(dst), uint64(r.Position)))
	case RequestUnsubscribe:
		return binary.AppendUvarint(dst, uint64(r.ID))
	case RequestRefresh:
		return AppendString(dst, r.Token)
	case RequestReceipt:
		dst = AppendString(binary.AppendUvarint(dst, uint64(r.ID)), r.Receipt)
		return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, uint64(r.History)), uint64(r.Position))
	case RequestSpare:
		return dst
	case RequestWatch:
		return binary.AppendUvarint(dst, uint64(r.Node))
	default:
		return binary.AppendUvarint(dst, uint64(r.Position))
	}
}

func (r *Request) appendQuery(dst []byte) []byte {
	return appendRow(AppendString(binary.AppendUvarint(dst, uint64(r.ID)), r.SQL), r.Params)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// ParseRequest decodes a message. The request shares no memory with it. With an error come the
// fields that could be read, so that the start of an oversized message still names its subscription.
func ParseRequest(message []byte) (Request, error) {
	in := input{rest: message}
	r := Request{Kind: RequestKind(in.byte())}
	switch r.Kind {
	case RequestHello:
		if version := in.uint(); version != Version {
			in.fail("the client speaks version %d, and this node speaks version %d", version, Version)
		}
		r.Token = in.string()
		flags := in.upTo(3)
		r.Merge, r.Recall = flags&1 != 0, flags&2 != 0
		r.History, r.Position, r.CommitMicros, r.Resumes = lsn.History(in.fixed64()), lsn.Position(in.uint()), in.int(), in.place()
	case RequestResume:
		r.ID, r.SQL, r.Params = in.uint32(), in.string(), in.params()
		r.Cursor, r.Hash, r.Summary = in.string(), in.uint32(), in.summary()
	case RequestSubscribe:
		r.ID, r.SQL, r.Params = in.uint32(), in.string(), in.params()
		r.Position, r.Summary = lsn.Position(in.uint()), in.summary()
	case RequestUnsubscribe:
		r.ID = in.uint32()
	case RequestRefresh:
		r.Token = in.string()
	case RequestReceipt:
		r.ID, r.Receipt, r.History, r.Position = in.uint32(), in.string(), lsn.History(in.fixed64()), lsn.Position(in.uint())
	case RequestSpare:
	case RequestWatch:
		r.Node = NodeID(in.uint32())
	case RequestPing, RequestAwait:
		r.Position = lsn.Position(in.uint())
	default:
		in.fail("unknown request %d", r.Kind)
	}
	if len(in.rest) > 0 {
		in.fail("%d bytes follow the request", len(in.rest))
	}
	return r, in.err
}

// params looks at the count first, since a cell takes far more memory than bytes on the wire.
func (in *input) params() Row {
	if ahead := *in; ahead.count() > MaxParams {
		in.err, in.rest = ErrTooLong, nil
	}
	return in.row()
}
