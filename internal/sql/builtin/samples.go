package builtin

import (
	"crypto/sha256"
	byteorder "encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"sync"

	"github.com/fanlight/fanlight/internal/sql/builtin/vectorsum"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Sample is a list of calls whose results tell one build of PostgreSQL or of an extension from another.
// Catalogs hold what Digest gives, so the calls must not change.
type Sample struct {
	// Name is the key in a catalog's Samples.
	Name string
	// Functions are called in turn. They are in Extension, or built in if that is empty, and their first argument has the type Takes.
	Extension, Takes string
	Functions        []string
	// Calls gives the texts of each call's arguments.
	Calls func() [][][]byte
	// Digest takes all results, each in the binary form of a float8.
	Digest func(results [][]byte) string
}

// Samples lists all but those of package libm.
func Samples() []Sample {
	return []Sample{
		{Name: vectorSample, Extension: "vector", Takes: "vector", Functions: []string{"inner_product", "l2_distance", "cosine_distance"}, Calls: vectorsum.Pairs, Digest: vectorsum.Sample},
		pointSample.Sample, cubeSample.Sample, milesSample.Sample, planeSample.Sample, sphereSample.Sample, spheroidSample.Sample,
	}
}

// fusing names the way in which a build adds two products. A compiler may fuse either with the sum, as those for ARM do.
// Catalogs hold these names.
type fusing string

const fusesNeither, fusesFirst, fusesSecond fusing = "", "fuses x", "fuses y"

// add gives a*b + c*d.
func (way fusing) add(a, b, c, d float64) float64 {
	switch way {
	case fusesFirst:
		return math.FMA(a, b, c*d)
	case fusesSecond:
		return math.FMA(c, d, a*b)
	default:
		return float64(a*b) + float64(c*d)
	}
}

// distanceSample is the Sample of a distance that nodes can compute in each of those ways.
type distanceSample struct {
	Sample
	// own gives this node's digest for each way.
	own func() map[fusing]string
}

var (
	pointSample = sampleOf(Sample{Name: "math.point", Takes: "point", Functions: []string{"point_distance"}, Calls: sampledPairs(64, "(%v,%v)")}, pointDistance).namingWay()
	cubeSample  = sampleOf(Sample{Name: "cube", Extension: "cube", Takes: "cube", Functions: []string{"cube_distance"}, Calls: sampledPairs(64, "(%v,%v)")}, betweenCubes).namingWay()
	milesSample = sampleOf(Sample{Name: "earthdistance", Extension: "earthdistance", Takes: "point", Functions: []string{"geo_distance"}, Calls: sampledPairs(128, "(%v,%v)")}, milesBetween)
	planeSample = sampleOf(Sample{Name: "postgis", Extension: "postgis", Takes: "geometry", Functions: []string{"st_distance"}, Calls: sampledPairs(64, "POINT(%v %v)")}, inPlane).namingWay()
	// These two find another algorithm or fused products, which change many results. The digests of libm find what changes few.
	sphereSample = sampleOf(Sample{Name: "postgis.sphere", Extension: "postgis", Takes: "geography", Functions: []string{"geography_distance_knn"}, Calls: sampledPairs(256, "POINT(%v %v)")},
		func(fusing) evalFunc { return onSphere })
	spheroidSample = sampleOf(Sample{Name: "postgis.spheroid", Extension: "postgis", Takes: "geography", Functions: []string{"st_distance"}, Calls: sampledPairs(1024, "POINT(%v %v)", "t")},
		func(fusing) evalFunc { return roundedOnEarth })
)

// sampledPairs gives pairs of longitudes and latitudes in a format, each with the same further arguments.
func sampledPairs(count int, format string, rest ...string) func() [][][]byte {
	place := func(n int) []byte {
		return fmt.Appendf(nil, format, float64(n*n*7919%359_003-179_501)/1003, float64(n*104_729%179_021-89_510)/1009)
	}
	return func() (calls [][][]byte) {
		for i := range count {
			args := [][]byte{place(2*i + 1), place(2*i + 2)}
			for _, arg := range rest {
				args = append(args, []byte(arg))
			}
			calls = append(calls, args)
		}
		return calls
	}
}

func sampleOf(s Sample, built func(fusing) evalFunc) *distanceSample {
	s.Digest = digestOf
	return &distanceSample{s, sync.OnceValue(func() map[fusing]string {
		own := map[fusing]string{}
		for _, way := range fusings {
			var results [][]byte
			for _, args := range s.Calls() {
				distance, _ := built(way)([]value.Value{value.Text(string(args[0])), value.Text(string(args[1]))}) // A failure gives another digest.
				results = append(results, byteorder.BigEndian.AppendUint64(nil, math.Float64bits(distance.Float())))
			}
			own[way] = digestOf(results)
		}
		return own
	})}
}

var fusings = []fusing{fusesNeither, fusesFirst, fusesSecond}

func digestOf(results [][]byte) string {
	hash := sha256.New()
	for _, result := range results {
		hash.Write(result)
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

// namingWay has a known way's name stand for its digest. That suits a distance without libm, which all nodes compute alike.
func (s *distanceSample) namingWay() *distanceSample {
	s.Digest = func(results [][]byte) string {
		digest := digestOf(results)
		if way, found := s.wayOf(digest); found {
			return string(way)
		}
		return digest
	}
	return s
}

// wayOf finds the way that has a digest or a name.
func (s *distanceSample) wayOf(digest string) (_ fusing, found bool) {
	for _, way := range fusings {
		if digest == string(way) || digest == s.own()[way] {
			return way, true
		}
	}
	return fusesNeither, false
}
