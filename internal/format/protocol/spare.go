package protocol

import "encoding/binary"

// NodeID is random, and stands for one run of one node. Unlike a Name, it tells apart the nodes behind a load
// balancer. Only a client that has signed in learns one, so a stranger can hold no spare link.
type NodeID uint32

// Offer tells a client where to go if its node is lost.
type Offer struct {
	// Node and From are the sender. To is in another zone, if there is one.
	Node     NodeID
	From, To Name
	// Keep says that the cluster has room for a spare link there now.
	Keep bool
}

// AppendOffer appends an offer.
func AppendOffer(dst []byte, offer Offer) []byte {
	dst = binary.AppendUvarint(append(dst, byte(RecordOffer)), uint64(offer.Node))
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(offer.From)), uint64(offer.To)), flag(offer.Keep))
}

// AppendWarning appends the news that the node which a spare link watches has fallen silent.
func AppendWarning(dst []byte) []byte { return append(dst, byte(RecordWarning)) }
