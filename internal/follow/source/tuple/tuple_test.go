package tuple

import (
	"math/rand/v2"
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
