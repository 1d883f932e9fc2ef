package vectorsum

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// The measures in the order of a sample, and their number.
const (
	InnerProduct = iota
	Distance
	CosineDistance
	Measures
)

var measures = [Measures]func(summing, value.Vector, value.Vector) float64{summing.innerProduct, summing.distance, summing.cosineDistance}

// Vectors are too short for a loop, or taken whole by every main loop, or leave a tail. Each kind has its own digest,
// so that a tail which is added in an unknown way costs only the last.
const (
	short = iota
	whole
	tailed
	kinds
)

func kindOf(dimensions int) int {
	switch {
	case dimensions <= 3:
		return short
	case dimensions%64 == 0:
		return whole
	default:
		return tailed
	}
}

func sampleVector(size, seed int) (v value.Vector) {
	for i := 1; i <= size; i++ {
		v = append(v, float32((i*i*7919+(i+size)*seed*104729)%1000003-500001))
	}
	return v
}

// sampled has the pairs of each kind. Catalogs hold their digests, so they must not change.
var sampled = sync.OnceValue(func() (pairs [kinds][][2]value.Vector) {
	for _, size := range []int{2, 3, 4, 5, 6, 7, 8, 10, 15, 23, 31, 50, 63, 64, 127, 128} {
		kind := kindOf(size)
		for seed := range [kinds]int{15, 9, 5}[kind] {
			pairs[kind] = append(pairs[kind], [2]value.Vector{sampleVector(size, seed+1), sampleVector(size, seed+2)})
		}
	}
	return pairs
})

// Pairs gives the texts of the vectors that a sample measures.
func Pairs() (texts [][][]byte) {
	for _, pairs := range sampled() {
		for _, pair := range pairs {
			texts = append(texts, [][]byte{[]byte(pair[0].Value().Str()), []byte(pair[1].Value().Str())})
		}
	}
	return texts
}

// Sample digests each measure of each of Pairs, in the binary form of a float8. It is empty if any is missing.
func Sample(distances [][]byte) string {
	var digests []string
	for i := range Measures * kinds {
		count := len(sampled()[i%kinds])
		if len(distances) < count {
			return ""
		}
		digests, distances = append(digests, digestOf(slices.Concat(distances[:count]...))), distances[count:]
	}
	return strings.Join(digests, " ")
}

func digestOf(distances []byte) string {
	sum := sha256.Sum256(distances)
	return hex.EncodeToString(sum[:8])
}

func (s summing) digest(measure, kind int) string {
	var distances []byte
	for _, pair := range sampled()[kind] {
		distances = binary.BigEndian.AppendUint64(distances, math.Float64bits(measures[measure](s, pair[0], pair[1])))
	}
	return digestOf(distances)
}

// Build says how a database's pgvector adds for each measure and kind of vector. It has nil where no known way does.
type Build [Measures][kinds]*summing

var builds sync.Map // from a sample to a function that gives its build

// BuildOf finds the build that gave a sample. For an empty one that is GCC's for x86-64, and for catalog.Unsampled it knows no way.
func BuildOf(sample string) *Build {
	find, _ := builds.LoadOrStore(sample, sync.OnceValue(func() *Build { return findBuild(strings.Fields(sample)) }))
	return find.(func() *Build)()
}

func findBuild(digests []string) *Build {
	build, ways := new(Build), everySumming()
	for i := range Measures * kinds {
		measure, kind := i/kinds, i%kinds
		fits := func(s summing, kind int) bool {
			return len(digests) == 0 || len(digests) == Measures*kinds && s.digest(measure, kind) == digests[measure*kinds+kind]
		}
		if at := slices.IndexFunc(ways, func(s summing) bool { return (kind != tailed || fits(s, whole)) && fits(s, kind) }); at >= 0 {
			build[measure][kind] = new(ways[at])
		}
	}
	return build
}

// Completed gives a build that adds as GCC's for x86-64 does where this one's way is not known.
func (build *Build) Completed() *Build {
	whole, usual := *build, BuildOf("")
	for i := range Measures * kinds {
		whole[i/kinds][i%kinds] = cmp.Or(build[i/kinds][i%kinds], usual[i/kinds][i%kinds])
	}
	return &whole
}

// Measure takes vectors of one size.
func (build *Build) Measure(measure int, a, b value.Vector) (float64, error) {
	way := build[measure][kindOf(len(a))]
	if way == nil {
		return 0, sqlerr.New(sqlerr.FeatureNotSupported, "a distance between vectors of this size is not supported, since the order in which the database's build of pgvector "+
			"adds it up is not known. Let the nodes' role execute pgvector's distances, or allow other last digits with: %s", catalog.Math.Remedy())
	}
	return measures[measure](*way, a, b), nil
}
