package builtin

import (
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func definePGCrypto(r *registry) {
	for _, t := range []string{"text", "bytea"} {
		r.def("digest("+t+", text) bytea", func(a []value.Value) (value.Value, error) {
			return hashWith(a[1], a[0], func(start func() hash.Hash) hash.Hash { return start() })
		})
		r.def("hmac("+t+", "+t+", text) bytea", func(a []value.Value) (value.Value, error) {
			return hashWith(a[2], a[0], func(start func() hash.Hash) hash.Hash { return hmac.New(start, []byte(a[1].Str())) })
		})
	}
}

// hashes has those that every build of OpenSSL has.
var hashes = map[string]func() hash.Hash{
	"md5": md5.New, "sha1": sha1.New, "sha224": sha256.New224, "sha256": sha256.New, "sha384": sha512.New384, "sha512": sha512.New,
}

func hashWith(name, data value.Value, use func(start func() hash.Hash) hash.Hash) (value.Value, error) {
	start := hashes[value.ASCIIFolding.Lower(name.Str())]
	if start == nil {
		return value.Null, sqlerr.Unsupported("a hash algorithm other than MD5, SHA-1 and SHA-2")
	}
	return value.Bytes(string(digest(use(start), data))), nil
}
