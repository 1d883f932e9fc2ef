package libm

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// A C library picks its code by the processor, and each choice rounds a few results in a thousand in its own way.
// So a database and a node each digest every function over the same arguments. Catalogs hold the digests, so none of this may change.

const sampleSize = 1 << 16

// draw is one row of arguments: below 1, below 76, of any size up to 2^33, and a second one below 7.
type draw struct{ unit, modest, wide, other float64 }

// drawsSQL gives the rows of drawAt. Neither adds to a product, so no compiler can fuse anything.
const drawsSQL = `SELECT unit, unit * (size * 5 + 1)::float8 AS modest, unit * (1::int8 << (size * size / 6))::float8 / 16::float8 AS wide,
		(n %% 97 - 48)::float8 / 7::float8 AS other
	FROM (SELECT n, (n * 2654435761 %% 4294967291 - 2147483645)::float8 / 2147483646::float8 AS unit, n %% 16 AS size
		FROM (SELECT generate_series(1, %d) AS n) numbers OFFSET 0) units OFFSET 0`

func drawAt(n int64) draw {
	unit, size := float64(n*2654435761%4294967291-2147483645)/2147483646, n%16
	return draw{unit, unit * float64(size*5+1), unit * float64(int64(1)<<(size*size/6)) / 16, float64(n%97-48) / 7}
}

// sampledCalls has, by each function's name in SQL, its arguments there and the same call here.
var sampledCalls = map[string]struct {
	args string
	call func(draw) float64
}{
	"exp":   {"modest", func(d draw) float64 { return Functions["exp"](d.modest) }},
	"ln":    {"abs(wide)", func(d draw) float64 { return Functions["ln"](math.Abs(d.wide)) }},
	"log10": {"abs(wide)", func(d draw) float64 { return Functions["log10"](math.Abs(d.wide)) }},
	"cbrt":  {"wide", func(d draw) float64 { return Cbrt(d.wide) }},
	"sin":   {"wide", func(d draw) float64 { return Sin(d.wide) }},
	"cos":   {"wide", func(d draw) float64 { return Cos(d.wide) }},
	"tan":   {"wide", func(d draw) float64 { return Functions["tan"](d.wide) }},
	"asin":  {"unit", func(d draw) float64 { return Asin(d.unit) }},
	"acos":  {"unit", func(d draw) float64 { return Functions["acos"](d.unit) }},
	"atan":  {"wide", func(d draw) float64 { return Functions["atan"](d.wide) }},
	"atan2": {"wide, other", func(d draw) float64 { return Atan2(d.wide, d.other) }},
	"power": {"abs(wide), other", func(d draw) float64 { return Pow(math.Abs(d.wide), d.other) }},
	"sinh":  {"modest", func(d draw) float64 { return Unbounded["sinh"](d.modest) }},
	"cosh":  {"modest", func(d draw) float64 { return Unbounded["cosh"](d.modest) }},
	"tanh":  {"unit * 4", func(d draw) float64 { return Unbounded["tanh"](d.unit * 4) }},
	"asinh": {"wide", func(d draw) float64 { return Unbounded["asinh"](d.wide) }},
	"acosh": {"abs(wide) + 1", func(d draw) float64 { return Unbounded["acosh"](math.Abs(d.wide) + 1) }},
	"atanh": {"unit", func(d draw) float64 { return Unbounded["atanh"](d.unit) }},
	"erf":   {"unit * 4", func(d draw) float64 { return Unbounded["erf"](d.unit * 4) }},
	"erfc":  {"modest / 4", func(d draw) float64 { return Unbounded["erfc"](d.modest / 4) }},
}

// Sampled lists the functions that have a digest.
func Sampled() []string { return slices.Sorted(maps.Keys(sampledCalls)) }

// SampleName is the key of a function's digest in a catalog.
func SampleName(function string) string { return "math." + function }

// SampleSQL has a database of a major release give its digests, as a JSON object with those keys.
func SampleSQL(release int) string {
	var pairs []string
	for _, name := range Sampled() {
		if release < 16 && strings.HasPrefix(name, "erf") {
			continue
		}
		pairs = append(pairs, fmt.Sprintf("'%s', sum(hashfloat8(%s(%s)))::text", SampleName(name), name, sampledCalls[name].args))
	}
	return fmt.Sprintf("SELECT json_build_object(%s) FROM ("+drawsSQL+") draws", strings.Join(pairs, ", "), sampleSize)
}

var digests = func() map[string]func() string {
	lazy := map[string]func() string{}
	for name, sampled := range sampledCalls {
		lazy[name] = sync.OnceValue(func() string { return digestOf(sampled.call) })
	}
	return lazy
}()

func digestOf(call func(draw) float64) string {
	var sum int64
	for n := range int64(sampleSize) {
		sum += int64(hashFloat8(call(drawAt(n + 1))))
	}
	return strconv.FormatInt(sum, 10)
}

// Digest gives this process's own for one of Sampled.
func Digest(function string) string { return digests[function]() }

// hashFloat8 is PostgreSQL's hashfloat8 of a finite number other than zero, on a little-endian processor: the last step of
// Bob Jenkins's lookup3. The sum of those takes the database half as long as a SHA-256 of all results.
func hashFloat8(f float64) int32 {
	const seed = 0x9e3779b9 + 8 + 3923095
	all := math.Float64bits(f)
	words := [3]uint32{seed + uint32(all), seed + uint32(all>>32), seed}
	for step, turn := range []int{14, 11, 25, 16, 4, 14, 24} {
		into, from := &words[(step+2)%3], words[(step+1)%3]
		*into = (*into ^ from) - bits.RotateLeft32(from, turn)
	}
	return int32(words[2])
}
