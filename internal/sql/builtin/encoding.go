package builtin

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineEncodings declares what works on bytes, and between bytes and text.
func defineEncodings(r *registry) {
	r.total("uuid_send(uuid) bytea", func(a []value.Value) value.Value { return value.Bytes(a[0].Str()) })
	for _, t := range []string{"text", "bytea"} {
		r.total("md5("+t+") text", func(a []value.Value) value.Value { return value.Text(hex.EncodeToString(digest(md5.New(), a[0]))) })
	}
	for name, start := range map[string]func() hash.Hash{"sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New} {
		r.total(name+"(bytea) bytea", func(a []value.Value) value.Value { return value.Bytes(string(digest(start(), a[0]))) })
	}
	r.total("length(bytea) int4", byteLength)
	r.def("||(bytea, bytea) bytea", func(a []value.Value) (value.Value, error) { return bounded(value.Bytes(a[0].Str() + a[1].Str())) })
	r.def("encode(bytea, text) text", binary(encode))
	r.def("decode(text, text) bytea", binary(decode))
	r.def("convert_to(text, name) bytea", func(a []value.Value) (value.Value, error) { return value.Bytes(a[0].Str()), expectUTF8(a[1]) })
	r.def("convert_from(bytea, name) text", func(a []value.Value) (value.Value, error) {
		if err := expectUTF8(a[1]); err != nil {
			return value.Null, err
		}
		return value.Parse(value.Of(value.BaseText), a[0].Str())
	})
}

func digest(h hash.Hash, v value.Value) []byte {
	h.Write([]byte(v.Str()))
	return h.Sum(nil)
}

func expectUTF8(encoding value.Value) error {
	if !strings.EqualFold(strings.ReplaceAll(encoding.Str(), "-", ""), "utf8") {
		return sqlerr.Unsupported("the encoding %s", value.Literal(encoding.Str()))
	}
	return nil
}

func encode(data, format value.Value) (value.Value, error) {
	const bytesPerLine = 57
	var text []byte
	switch strings.ToLower(format.Str()) {
	case "hex":
		text = hex.AppendEncode(text, []byte(data.Str()))
	case "base64":
		for line := range slices.Chunk([]byte(data.Str()), bytesPerLine) {
			text = base64.StdEncoding.AppendEncode(text, line)
			if len(line) == bytesPerLine {
				text = append(text, '\n')
			}
		}
	case "escape":
		for _, b := range []byte(strings.ReplaceAll(data.Str(), `\`, `\\`)) {
			if b == 0 || b >= 0x80 {
				text = fmt.Appendf(text, `\%03o`, b)
			} else {
				text = append(text, b)
			}
		}
	default:
		return value.Null, invalidParameter("unrecognized encoding: %s", value.Excerpt(format.Str()))
	}
	return bounded(value.Text(string(text)))
}

func decode(text, format value.Value) (value.Value, error) {
	switch strings.ToLower(format.Str()) {
	case "hex":
		return value.DecodeHex(text.Str())
	case "escape":
		return value.DecodeEscapes(text.Str())
	case "base64":
		data, err := base64.StdEncoding.DecodeString(strings.NewReplacer(" ", "", "\t", "").Replace(text.Str()))
		if err != nil {
			return value.Null, invalidParameter("invalid base64 sequence")
		}
		return value.Bytes(string(data)), nil
	default:
		return value.Null, invalidParameter("unrecognized encoding: %s", value.Excerpt(format.Str()))
	}
}
