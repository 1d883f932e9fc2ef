package chain

import (
	"encoding/binary"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
)

// If a body's last entry has a claim, its receipts are followed by claimsMark, with which no entry begins. Then come that claim's
// ComparedTo, and a field with the digests of the last entries that all have claims. Earlier releases do not look there.
const claimsMark, digestBytes = 0, 8

func appendClaims(dst []byte, entries []*entry.Entry) []byte {
	first := len(entries)
	for first > 0 && entries[first-1].Claim.ComparedTo != 0 {
		first--
	}
	if first == len(entries) {
		return dst
	}
	dst = binary.AppendUvarint(append(dst, claimsMark), uint64(entries[len(entries)-1].Claim.ComparedTo))
	dst = binary.AppendUvarint(dst, uint64(digestBytes*(len(entries)-first)))
	for _, e := range entries[first:] {
		dst = binary.BigEndian.AppendUint64(dst, e.Claim.Digest)
	}
	return dst
}

// claims gives zero and no digests if the last entry has none.
func (b *Batch) claims() (comparedTo lsn.Position, digests []byte, err error) {
	body, err := b.plainBody()
	if err != nil {
		return 0, nil, err
	}
	for _, item := range b.Items {
		body = body[:len(body)-item.bytes]
	}
	rest, err := readReceipts(body, nil)
	if err != nil || len(rest) == 0 || rest[0] != claimsMark {
		return 0, nil, err
	}
	d := decoder{rest: rest[1:]}
	if comparedTo, digests = lsn.Position(d.number()), d.field(); d.failed || len(digests)%digestBytes != 0 {
		return 0, nil, ErrMalformed
	}
	return comparedTo, digests, nil
}

// ComparedTo is that of the last entry's claim, or its own position if it has none.
func (b *Batch) ComparedTo() (lsn.Position, error) {
	position, _, err := b.claims()
	if position == 0 {
		position = b.Last.Position
	}
	return position, err
}

// AddClaims extends the end of a log by the batch that comes next. An entry without a claim was passed on only once all before it were compared.
func (b *Batch) AddClaims(end *entry.Uncompared) error {
	_, digests, err := b.claims()
	for i, item := range b.Items {
		switch at := len(digests) - digestBytes*(len(b.Items)-i); {
		case item.Position <= end.After:
		case at < 0:
			*end = entry.Uncompared{After: item.Position}
		default:
			end.Commits = append(end.Commits, entry.Claimed{Position: item.Position, CommitMicros: item.CommitMicros, Digest: binary.BigEndian.Uint64(digests[at:])})
		}
	}
	return err
}
