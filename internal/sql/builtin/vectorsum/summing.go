// Package vectorsum computes pgvector's distances to the last digit. pgvector leaves the order of its sums to the
// compiler, so each build has its own. A sample of the database's distances tells which.
package vectorsum

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// summing is a way in which a compiler adds up products.
type summing struct {
	// The main loop has so many registers of so many lanes.
	registers, lanes int
	// tails has a bit for the lanes of each narrower loop that follows. What those leave is added one by one.
	tails int
	// joining says how a narrower loop takes in the sum so far.
	joining joining
	// fused rounds a product and its sum once. paired adds neighbouring lanes, and not halves. inTurn adds registers one by one, and not in pairs.
	fused, paired, inTurn bool
}

type joining uint8

const (
	foldedIn joining = iota
	inFirstLane
	addedAfter
)

// gccForX86 stands in where there is no sample.
var gccForX86 = summing{registers: 1, lanes: 8, tails: 4, fused: true}

func everySumming() []summing {
	all := []summing{gccForX86}
	for _, lanes := range []int{4, 8, 16, 1} {
		for _, registers := range []int{1, 2, 4} {
			for tails := 0; tails < min(lanes*registers, 32); tails += 2 {
				for flags := range 8 * (addedAfter + 1) {
					all = append(all, summing{registers, lanes, tails, flags / 8, flags&1 == 0, flags&2 != 0, flags&4 != 0})
				}
			}
		}
	}
	return all
}

func (s summing) step(sum, a, b float32) float32 {
	if s.fused {
		return float32(float64(a)*float64(b) + float64(sum))
	}
	return float32(a*b) + sum
}

// loop adds whole rounds of products to the lanes, and gives the elements that are left.
func (s summing) loop(lanes []float32, a, b value.Vector) (_, _ value.Vector) {
	for ; len(a) >= len(lanes); a, b = a[len(lanes):], b[len(lanes):] {
		for i := range lanes {
			lanes[i] = s.step(lanes[i], a[i], b[i])
		}
	}
	return a, b
}

// fold adds lanes together until so many are left.
func (s summing) fold(lanes []float32, left int) []float32 {
	for half := len(lanes) / 2; half >= left; half /= 2 {
		for i := range half {
			if s.paired && left == 1 {
				lanes[i] = lanes[2*i] + lanes[2*i+1]
			} else {
				lanes[i] += lanes[i+half]
			}
		}
	}
	return lanes[:left]
}

// merge adds the main loop's registers to the first.
func (s summing) merge(lanes []float32) []float32 {
	order := [][2]int{{0, 1}, {2, 3}, {0, 2}}
	if s.inTurn {
		order = [][2]int{{0, 1}, {0, 2}, {0, 3}}
	}
	for _, pair := range order[:s.registers-1] {
		for i := range s.lanes {
			lanes[pair[0]*s.lanes+i] += lanes[pair[1]*s.lanes+i]
		}
	}
	return lanes[:s.lanes]
}

func (s summing) innerProduct(a, b value.Vector) float64 {
	var room [64]float32
	var aside float32
	a, b = s.loop(room[:s.registers*s.lanes], a, b)
	lanes := s.merge(room[:])
	for width := s.lanes; width > 1; width /= 2 {
		if s.tails&width == 0 || len(a) < width {
			continue
		}
		if s.joining == foldedIn {
			lanes = s.fold(lanes, width)
		} else {
			aside += s.fold(lanes, 1)[0]
			lanes = lanes[:width]
			if clear(lanes); s.joining == inFirstLane {
				lanes[0], aside = aside, 0
			}
		}
		a, b = s.loop(lanes, a, b)
	}
	lanes = s.fold(lanes, 1)
	lanes[0] += aside
	s.loop(lanes, a, b)
	return float64(lanes[0])
}

func (s summing) distance(a, b value.Vector) float64 {
	var scratch [2048]float32
	apart := append(value.Vector(scratch[:0]), a...)
	for i := range apart {
		apart[i] -= b[i]
	}
	return math.Sqrt(s.innerProduct(apart, apart))
}

func (s summing) cosineDistance(a, b value.Vector) float64 {
	similarity := s.innerProduct(a, b) / math.Sqrt(s.innerProduct(a, a)*s.innerProduct(b, b))
	return 1 - max(-1, min(similarity, 1))
}
