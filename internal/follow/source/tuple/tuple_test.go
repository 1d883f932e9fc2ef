package tuple

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

// Package source compares what is printed with what PostgreSQL sends. Here nothing is well formed.
func TestMalformedRowsAreRefusedWithoutAPanic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var types []Type
	for _, print := range Builtin {
		varying := Type{-1, 4, print}
		types = append(types, varying, Type{8, 8, print}, Type{-1, 4, Array(varying)}, Type{-1, 8, Array(Type{4, 4, print})})
	}
	noise := func() []byte {
		bytes := make([]byte, random.IntN(48))
		for i := range bytes {
			bytes[i] = []byte{0, 0, 0, 0, 1, 2, 8, 18, 0x20, 0x50, 0xFF, byte(random.Uint32())}[random.IntN(12)]
		}
		return bytes
	}
	for _, typ := range types {
		refused := 0
		for range 3000 {
			stored, apart := noise(), Apart{}
			apart.Add(append([]byte{3, 0, 0, 0, 24, 0}, noise()...))
			expandPGLZ(make([]byte, 0, 100), stored)
			expandLZ4(make([]byte, 0, 100), stored)
			typ.Print(nil, stored)
			for _, row := range [][]byte{stored, append([]byte{1, 0, 0, 0, 24, 0}, stored...)} {
				if _, ok := Append(nil, row, []Column{{Type: typ, Sent: true}}, apart); !ok {
					refused++
				}
			}
		}
		if refused < 5000 {
			t.Fatalf("only %d of 6,000 rows were refused", refused)
		}
	}
}

// Each is under 2 MB as stored, and would print as gigabytes or take them meanwhile.
func TestWhatWouldPrintLargeIsRefusedInLittleMemory(t *testing.T) {
	words := func(all ...uint32) (bytes []byte) {
		for _, word := range all {
			bytes = order.AppendUint32(bytes, word)
		}
		return bytes
	}
	const count = 100_000
	huge := words(12<<2, 32767<<16, 1000) // 1e131071
	document := slices.Concat(words(count), slices.Repeat(words(jsonNumber<<kindShift|12), count), slices.Repeat(huge, count))
	numeric, jsonb := Type{-1, 4, printNumeric}, Type{-1, 4, printJSONB}
	varying := func(stored []byte) []byte { return append(words(uint32(len(stored)+4)<<2), stored...) }
	for name, c := range map[string]struct {
		typ     Type
		stored  []byte
		columns uint16
	}{
		"a document":            {jsonb, varying(document), 1},
		"an array":              {Type{-1, 4, Array(numeric)}, varying(append(words(1, 0, 1700, count, 1), slices.Repeat(huge, count)...)), 1},
		"an array of documents": {Type{-1, 4, Array(jsonb)}, varying(append(words(1, 0, 3802, 1, 1), varying(document)...)), 1},
		"an array of NULLs":     {Type{-1, 4, Array(numeric)}, varying(append(words(1, 24+count*16, 1700, count*128, 1), make([]byte, count*16)...)), 1},
		"many columns":          {numeric, huge, 1600},
	} {
		row := slices.Concat(order.AppendUint16(nil, c.columns), []byte{0, 0, 24, 0}, slices.Repeat(c.stored, int(c.columns)))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, ok := Append(nil, row, slices.Repeat([]Column{{Type: c.typ, Sent: true}}, int(c.columns)), nil)
		if runtime.ReadMemStats(&after); ok || after.TotalAlloc-before.TotalAlloc > 10*MaxPrinted {
			t.Errorf("%s took %d MiB, and is printed: %t", name, (after.TotalAlloc-before.TotalAlloc)>>20, ok)
		}
	}
}
