package revoking

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/klauspost/compress/flate"

	"github.com/fanlight/fanlight/internal/format/revocation"
)

const (
	// MaxSealedBytes bounds the lease. 50,000 entries with a UUID each take less than half of it.
	MaxSealedBytes = 6 << 20
	// leastBytes has PostgreSQL keep the lease out of line, so that no heartbeat writes it again.
	leastBytes = 2 << 10
	sealFormat = 1
)

// ErrOtherSecret says that a list was sealed by another cluster, or before the secret changed.
var ErrOtherSecret = errors.New("it was sealed with another cluster secret")

// Seal has the keys of the cluster's secret and of any alternate one. Any login can read the lease, so its list is encrypted.
type Seal [][]byte

// Mark names the first key, and gives nothing of it away.
func (s Seal) Mark() string { return mark(s[0]) }

// HasMark reports whether a Mark is that of one of the keys.
func (s Seal) HasMark(text string) bool {
	return slices.ContainsFunc(s, func(key []byte) bool { return mark(key) == text })
}

func mark(key []byte) string { return hex.EncodeToString(derive(key, []byte("mark"))[:8]) }

func derive(key, from []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(from)
	return mac.Sum(nil)
}

func cipherOf(key []byte) cipher.AEAD {
	block, _ := aes.NewCipher(derive(key, []byte("cipher"))) // The sizes are right.
	sealer, _ := cipher.NewGCM(block)
	return sealer
}

// label stands in the clear before a sealed list. It tells a node without the secret whether it may do without that list.
type label struct {
	database   uint64
	lastChange int64
}

const labelFormat = "%x.%x."

func labelOf(text string) (l label) {
	_, _ = fmt.Sscanf(text, labelFormat, &l.database, &l.lastChange) // A text without one is of no database.
	return l
}

// close gives equal texts for equal lists, so that a new reader need not write. Of a list that is too long it
// leaves out the undone entries first, and then the oldest.
func (s Seal) close(list *revocation.List, database uint64) sealedList {
	entries := list.Entries()
	label := fmt.Sprintf(labelFormat, database, entries[len(entries)-1].At.UnixNano())
	text := label + s.encrypt(entries)
	if len(text) <= MaxSealedBytes {
		return sealedList{text: text, list: list, of: list.Digest()}
	}
	newest := slices.Clone(entries[len(entries)-len(entries)/16:])
	entries = slices.Concat(slices.DeleteFunc(entries[:len(entries)-len(newest)], func(e revocation.Entry) bool { return e.Undone }), newest)
	for text = label + s.encrypt(entries); len(text) > MaxSealedBytes; text = label + s.encrypt(entries) {
		entries = entries[len(entries)-len(entries)*(MaxSealedBytes*9/10)/len(text):]
	}
	part, _ := new(revocation.List).With(entries)
	return sealedList{text: text, list: part, of: list.Digest()}
}

func (s Seal) encrypt(entries []revocation.Entry) string {
	var plain bytes.Buffer
	packer, _ := flate.NewWriter(&plain, flate.DefaultCompression) // Nothing here can fail.
	_ = json.NewEncoder(packer).Encode(entries)
	_ = packer.Close()
	plain.Write(make([]byte, max(0, leastBytes-plain.Len())))
	sealer := cipherOf(s[0])
	nonce := derive(derive(s[0], []byte("nonce")), plain.Bytes())[:sealer.NonceSize()]
	return base64.RawStdEncoding.EncodeToString(sealer.Seal(append([]byte{sealFormat}, nonce...), nonce, plain.Bytes(), nil))
}

func (s Seal) open(text string) (entries []revocation.Entry, err error) {
	if text == "" {
		return nil, nil
	}
	sealed, err := base64.RawStdEncoding.DecodeString(text[strings.LastIndexByte(text, '.')+1:])
	if err != nil || len(sealed) < leastBytes || sealed[0] != sealFormat {
		return nil, errors.New("it is damaged, or of a later release")
	}
	for _, key := range s {
		sealer := cipherOf(key)
		nonce, body := sealed[1:1+sealer.NonceSize()], sealed[1+sealer.NonceSize():]
		if plain, err := sealer.Open(nil, nonce, body, nil); err == nil {
			if err := json.NewDecoder(flate.NewReader(bytes.NewReader(plain))).Decode(&entries); err != nil {
				return nil, fmt.Errorf("it is damaged: %w", err)
			}
			return entries, nil
		}
	}
	return nil, ErrOtherSecret
}
