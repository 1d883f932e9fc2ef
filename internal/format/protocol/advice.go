package protocol

import (
	"encoding/binary"
	"hash/crc32"
	"net"
	"net/url"
	"strings"
)

// AdviceParameter is the query parameter by which a client says that it understands advice records and
// all of a pong's flags. It is in the URL because the first pong comes before the hello, and because a
// node that does not know it ignores it.
const AdviceParameter = "advice"

// TakesOffers is the AdviceParameter of a client that understands offers too.
const TakesOffers = "2"

// Standing is what a pong says about its node.
type Standing byte

// The flags of a Standing.
const (
	// Ready says that the node's tables and its deliveries are fresh.
	Ready Standing = 1 << iota
	// Room says that it has less than its share of the cluster's clients, and wants more.
	Room
	// Stay says that looking for another node would not help now. Advice comes if it would.
	Stay
	// Hold says that the client is too far behind to resume elsewhere, and that this node has all its steps.
	Hold
	// Receipts says that the node answers RequestReceipt. One that does not would close the connection.
	Receipts
	// Continues says that a subscribe may have a Summary, of a first result that was cut off.
	Continues
	// Busy says that the node's deliveries are late, and that asking would only make them later. It holds for BusyFor.
	Busy
)

// Name stands for a node's host and port. It lets a node point to one of a client's own URLs, without
// telling a private address or being able to send the client anywhere else.
type Name uint32

// NameOf gives the Name of a ws:// or wss:// URL.
func NameOf(u *url.URL) Name {
	port := u.Port()
	if port == "" {
		port = map[string]string{"ws": "80", "wss": "443"}[u.Scheme]
	}
	return Name(crc32.ChecksumIEEE([]byte(net.JoinHostPort(strings.ToLower(u.Hostname()), port))))
}

// Advice asks a client to move from one node to another.
type Advice struct {
	From, To Name
	// Looks is how many nodes a client should try if it knows the nodes by other names.
	Looks int
}

// AppendAdvice appends advice.
func AppendAdvice(dst []byte, advice Advice) []byte {
	dst = binary.AppendUvarint(append(dst, byte(RecordAdvice)), uint64(advice.From))
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(advice.To)), uint64(advice.Looks))
}
