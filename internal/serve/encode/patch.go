package encode

import (
	"crypto/sha256"
	"hash/crc32"

	"github.com/fanlight/fanlight/internal/format/protocol"
	"github.com/fanlight/fanlight/internal/live/delivery"
)

// maxPatchedBytes bounds the results that one step patches, at about a quarter of a second's work. A patch may
// write next to nothing, so the client's pace does not bound that, and it would take the node for silent.
const maxPatchedBytes = 16 << 20

// patch writes a result without the rows that the client seems to hold. It looks at nothing but the result that a
// reset would send, so a made-up summary can learn nothing else. It is always left for later, since it hashes every row.
type patch struct {
	result  delivery.Result
	summary *protocol.Summary

	// begin sets these. ahead is the runs that the rows have not passed yet.
	runs, ahead []protocol.Run
	digest      [protocol.DigestBytes]byte
}

// appendReset appends a reset, or a patch if the client has said what it holds.
func (o *leftOut) appendReset(dst []byte, reset *delivery.Reset, cursor string, summary *protocol.Summary, end int) []byte {
	kind := protocol.ItemPatch
	if summary == nil || len(reset.Rows) == 0 || o.patchedBytes >= maxPatchedBytes {
		kind = protocol.ItemReset
	}
	dst = protocol.AppendString(protocol.AppendString(appendItem(dst, kind, reset.ID), string(reset.Reason)), cursor)
	if kind == protocol.ItemReset {
		dst = o.appendHeading(dst, &reset.Result, end-len(dst))
		return o.appendRows(dst, &reset.Result, end-len(dst))
	}
	later := o.measureRows(&reset.Result)
	o.patchedBytes += later.Bytes
	o.leave(later, len(dst))
	o.list[len(o.list)-1].patch = &patch{result: reset.Result, summary: summary}
	return dst
}

// appendRow takes each row in turn. The first comes with all that is before it, and the last with the recipe.
func (p *patch) appendRow(dst []byte, i int) []byte {
	if i == 0 {
		dst = p.begin(dst)
	}
	if len(p.ahead) == 0 || i < p.ahead[0].At {
		dst = appendRow(dst, p.result.Rows[i], p.result.Output)
	} else if i == p.ahead[0].At+p.ahead[0].Rows-1 {
		p.ahead = p.ahead[1:]
	}
	if i == len(p.result.Rows)-1 {
		dst = protocol.AppendRecipe(dst, p.digest, p.runs)
	}
	return dst
}

func (p *patch) begin(dst []byte) []byte {
	whole, hashes := sha256.New(), make([]uint32, len(p.result.Rows))
	buf := appendHeading(nil, &p.result)
	whole.Write(buf)
	for i, row := range p.result.Rows {
		buf = appendRow(buf[:0], row, p.result.Output)
		whole.Write(buf)
		hashes[i] = crc32.ChecksumIEEE(buf)
	}
	p.digest, p.runs = [protocol.DigestBytes]byte(whole.Sum(nil)), p.summary.Find(hashes)
	p.ahead = p.runs
	sent := len(hashes)
	for _, run := range p.runs {
		sent -= run.Rows
	}
	return appendCount(appendColumns(dst, &p.result), sent)
}
