package value

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestFarFloatsAreReadAsStrconvReadsThem(t *testing.T) {
	texts := []string{
		"5e-324", "2.4703282292062327e-324", "2.4703282292062328e-324", "-0e-300", "+.5e+300", "5.e300", "1e-400", "1e309", "1.7976931348623159e308",
		"e300", ".e300", "1.2.3e300", "1e3_00", "1_0e300", "0x1e300", "--1e300", "1e--300", "2.2250738585072011e-308",
	}
	r := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		f := math.Float64frombits(r.Uint64N(math.Float64bits(math.MaxFloat64)) >> (r.IntN(2) * r.IntN(64)))
		midway := new(big.Float).SetPrec(64).Add(big.NewFloat(f), big.NewFloat(math.Nextafter(f, math.MaxFloat64)))
		texts = append(texts, fmt.Sprint(-f), midway.SetMantExp(midway, -1).Text('e', r.IntN(40)))
	}
	for _, text := range texts {
		got, err := readFloat(text, 64)
		if want, wantErr := strconv.ParseFloat(text, 64); math.Float64bits(got) != math.Float64bits(want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%s is read as %v, %v, want %v, %v", text, got, err, want, wantErr)
		}
	}
	if _, ok := readFarFloat("5e-324"); !ok {
		t.Error("the least float is left to strconv")
	}
}

func BenchmarkTinyFloat(b *testing.B) {
	for _, text := range []string{"5e-324", "1.5e-300", "0.25"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(Of(BaseFloat8), text); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
