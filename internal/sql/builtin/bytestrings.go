package builtin

import (
	"hash/crc32"
	"math/bits"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineByteStrings declares what reads and changes the parts of a bytea.
func defineByteStrings(r *registry) {
	for _, part := range []struct {
		name, index string
		bits        bytePart
	}{{"byte", "int4", 8}, {"bit", "int8", 1}} {
		r.def("get_"+part.name+"(bytea, "+part.index+") int4", part.bits.get)
		r.def("set_"+part.name+"(bytea, "+part.index+", int4) bytea", part.bits.set)
	}
	r.total("bit_length(bytea) int4", func(a []value.Value) value.Value { return integer(8 * len(a[0].Str())) })
	r.total("bit_count(bytea) int8", func(a []value.Value) value.Value {
		count := 0
		for _, b := range []byte(a[0].Str()) {
			count += bits.OnesCount8(b)
		}
		return integer(count)
	})
	for name, polynomial := range map[string]uint32{"crc32": crc32.IEEE, "crc32c": crc32.Castagnoli} {
		r.total(name+"(bytea) int8", func(a []value.Value) value.Value {
			return value.Int(int64(crc32.Checksum([]byte(a[0].Str()), crc32.MakeTable(polynomial))))
		})
	}
}

// bytePart is the width in bits of the parts that are numbered. They count from each byte's least bit.
type bytePart int64

func (p bytePart) locate(args []value.Value) (at, shift int64, err error) {
	index, perByte := args[1].Int(), 8/int64(p)
	if index < 0 || index/perByte >= int64(len(args[0].Str())) {
		return 0, 0, sqlerr.New(arraySubscriptError, "index %d out of valid range", index)
	}
	return index / perByte, index % perByte, nil
}

func (p bytePart) get(args []value.Value) (value.Value, error) {
	at, shift, err := p.locate(args)
	if err != nil {
		return value.Null, err
	}
	return integer(int(args[0].Str()[at]) >> shift & (1<<p - 1)), nil
}

func (p bytePart) set(args []value.Value) (value.Value, error) {
	at, shift, err := p.locate(args)
	if err != nil {
		return value.Null, err
	}
	data, part := []byte(args[0].Str()), args[2].Int()
	if p == 1 && part != 0 && part != 1 {
		return value.Null, invalidParameter("new bit must be 0 or 1")
	}
	data[at] = data[at]&^((1<<p-1)<<shift) | byte(part)<<shift
	return value.Bytes(string(data)), nil
}
