package builtin

import (
	"hash/maphash"
	"math"
	"math/big"
	"strings"
	"sync/atomic"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file has what a map asks of PostGIS: whether boxes overlap, and whether a point is in an area.

type location int

const (
	outside location = iota
	onBorder
	inside
)

// areaTest is a relation of a point and an area.
type areaTest struct {
	areaFirst, areaSecond bool
	// least is where the point must be.
	least location
}

var areaTests = map[string]areaTest{
	"st_contains": {areaFirst: true, least: inside}, "st_covers": {areaFirst: true, least: onBorder},
	"st_within": {areaSecond: true, least: inside}, "st_coveredby": {areaSecond: true, least: onBorder},
	"st_intersects": {areaFirst: true, areaSecond: true, least: onBorder},
}

func defineAreas(r *registry) {
	r.def("&&(geometry, geometry) bool", ofTwo(readOutline, func(a, b outline, _ []value.Value) (value.Value, error) {
		return value.Bool(a.box.overlaps(b.box)), nil
	}))
	for name, test := range areaTests {
		r.measured(name+"(geometry, geometry) bool", planeSample, func(way fusing) evalFunc {
			return ofTwo(readOutline, func(a, b outline, _ []value.Value) (value.Value, error) { return test.holds(name, way, a, b) })
		})
	}
}

func (t areaTest) mayTake(a, b value.Shape) bool {
	isPoint := func(s value.Shape) bool { return s <= value.ShapePoint }
	isArea := func(s value.Shape) bool {
		return s == value.AnyShape || s == value.ShapePolygon || s == value.ShapePolygons
	}
	return t.areaFirst && isArea(a) && isPoint(b) || t.areaSecond && isPoint(a) && isArea(b)
}

func (t areaTest) refusal(name string) error {
	return sqlerr.Unsupported("%s other than of a point in a polygon or a multipolygon with the same SRID", name)
}

var errNearEdge = sqlerr.Unsupported("placing a point within a rounding error of a slanted edge, on which versions of PostGIS differ,")

func (t areaTest) holds(name string, way fusing, area, point outline) (value.Value, error) {
	switch {
	case area.srid == point.srid && (area.box == noBox || point.box == noBox):
		return value.Bool(false), nil
	case area.srid != point.srid || !t.mayTake(area.shape, point.shape):
		return value.Null, t.refusal(name)
	case !area.box.overlaps(point.box):
		return value.Bool(false), nil
	case area.shape == value.ShapePoint:
		area, point = point, area
	}
	doubtful := false
	holds := area.locate(point.at, func(from, to, p value.Point) float64 {
		a, b, c, d := factors(from, to, p)
		doubtful = doubtful || isDoubtful(a, b, c, d)
		return fusesNeither.add(a, b, -c, d)
	}) >= t.least
	if doubtful && !t.isAgreed(holds, way, area, point.at) {
		return value.Null, errNearEdge
	}
	return value.Bool(holds), nil
}

const (
	// roundingBound is well above the relative error of a cross product of differences.
	roundingBound = 1e-14
	// maxExactEdges bounds the edges that one point may all but lie on. Each can take 25 µs.
	maxExactEdges = 256
)

// isAgreed tries the other ways in which a build may tell a point's side of an edge. After 3.6, PostGIS does that exactly.
func (t areaTest) isAgreed(holds bool, built fusing, area outline, p value.Point) bool {
	for _, way := range fusings {
		if built != fusesNeither && area.locate(p, func(from, to, p value.Point) float64 {
			a, b, c, d := factors(from, to, p)
			return way.add(a, b, -c, d)
		}) >= t.least != holds {
			return false
		}
	}
	exactEdges := 0
	exactly := area.locate(p, func(from, to, p value.Point) float64 {
		a, b, c, d := factors(from, to, p)
		if isDoubtful(a, b, c, d) {
			if exactEdges++; exactEdges <= maxExactEdges {
				return exactSide(from, to, p)
			}
		}
		return fusesNeither.add(a, b, -c, d)
	})
	return exactEdges <= maxExactEdges && exactly >= t.least == holds
}

// crossing is positive if p is left of an edge.
type crossing func(from, to, p value.Point) float64

// factors are such that a*b - c*d is a crossing.
func factors(from, to, p value.Point) (a, b, c, d float64) {
	return to.X - from.X, p.Y - from.Y, p.X - from.X, to.Y - from.Y
}

// isDoubtful reports whether rounding may decide the sign of that.
func isDoubtful(a, b, c, d float64) bool {
	return !(math.Abs(a*b-c*d) > roundingBound*(math.Abs(a*b)+math.Abs(c*d))) && (a != 0 && b != 0 || c != 0 && d != 0)
}

func exactSide(from, to, p value.Point) float64 {
	minus := func(a, b float64) *big.Rat {
		return new(big.Rat).Sub(new(big.Rat).SetFloat64(a), new(big.Rat).SetFloat64(b))
	}
	return float64(new(big.Rat).Mul(minus(to.X, from.X), minus(p.Y, from.Y)).Cmp(new(big.Rat).Mul(minus(p.X, from.X), minus(to.Y, from.Y))))
}

func (o outline) locate(p value.Point, cross crossing) location {
	for _, polygon := range o.polygons {
		found := locateInRing(polygon.Parts[0].Points, p, cross)
		for _, hole := range polygon.Parts[1:] {
			if found == inside {
				found = inside - locateInRing(hole.Points, p, cross)
			}
		}
		if found != outside {
			return found
		}
	}
	return outside
}

// locateInRing counts windings, so a ring that crosses itself has the inside that PostGIS gives it.
func locateInRing(ring []value.Point, p value.Point, cross crossing) location {
	windings := 0
	for i, to := range ring[1:] {
		from := ring[i]
		if from.Y > p.Y && to.Y > p.Y || from.Y < p.Y && to.Y < p.Y || from == to {
			continue
		}
		switch side := cross(from, to, p); {
		case side == 0 && p.X >= min(from.X, to.X) && p.X <= max(from.X, to.X):
			return onBorder
		case side > 0 && p.Y < to.Y:
			windings++
		case side < 0 && p.Y < from.Y:
			windings--
		}
	}
	if windings == 0 {
		return outside
	}
	return inside
}

// box is rounded outwards to single precision, as PostGIS's are. So && can hold for a point that is just outside.
type box struct{ left, bottom, right, top float32 }

var noBox = box{math.MaxFloat32, math.MaxFloat32, -math.MaxFloat32, -math.MaxFloat32}

func (b box) overlaps(other box) bool {
	return b != noBox && other != noBox && b.left <= other.right && other.left <= b.right && b.bottom <= other.top && other.bottom <= b.top
}

func (b box) with(p value.Point) box {
	return box{min(b.left, roundDown(p.X)), min(b.bottom, roundDown(p.Y)), max(b.right, -roundDown(-p.X)), max(b.top, -roundDown(-p.Y))}
}

func (b box) around(f value.Figure) box {
	for _, p := range f.Points {
		b = b.with(p)
	}
	for _, part := range f.Parts {
		b = b.around(part)
		if f.Shape == value.ShapePolygon {
			break // Holes do not count.
		}
	}
	return b
}

func roundDown(f float64) float32 {
	near := float32(max(-math.MaxFloat32, min(f, math.MaxFloat32)))
	if float64(near) > f {
		return math.Nextafter32(near, -math.MaxFloat32)
	}
	return near
}

// outline is a figure as these tests need it. A point has at, and an area polygons.
type outline struct {
	shape    value.Shape
	srid     int
	box      box
	at       value.Point
	polygons []value.Figure
}

type knownOutline struct {
	text string
	outline
}

// knownOutlines has areas that were read of late, since a scan tests each row against the same one.
var knownOutlines [64]atomic.Pointer[knownOutline]

var outlineSeed = maphash.MakeSeed()

const (
	// largestKnownOutline is the text of about 8,000 corners.
	largestKnownOutline = 256 << 10
	// telltaleBytes is the text of the last two.
	telltaleBytes = 64
)

func readOutline(text string) (outline, error) {
	if p, ok := value.StoredPlace(text); ok {
		return outline{shape: value.ShapePoint, srid: p.SRID, box: noBox.with(p.Point), at: p.Point}, nil
	}
	slot := &knownOutlines[maphash.String(outlineSeed, text[max(0, len(text)-telltaleBytes):])%uint64(len(knownOutlines))]
	if known := slot.Load(); known != nil && known.text == text {
		return known.outline, nil
	}
	f, err := value.ParseFigure(text)
	o := outline{shape: f.Shape, srid: f.SRID, box: noBox.around(f), polygons: f.Parts}
	if f.Shape == value.ShapePolygon {
		o.polygons = []value.Figure{f}
	}
	if err == nil && len(text) <= largestKnownOutline {
		slot.Store(&knownOutline{strings.Clone(text), o})
	}
	return o, err
}
