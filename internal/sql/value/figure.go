package value

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Shape is a kind of Figure, by its number in WKB and in a type's modifier.
type Shape int

// The shapes. A modifier with AnyShape allows all.
const (
	AnyShape Shape = iota
	ShapePoint
	ShapeLine
	ShapePolygon
	ShapePoints
	ShapeLines
	ShapePolygons
	ShapeCollection
)

// String gives the name that GeoJSON has.
func (s Shape) String() string {
	return []string{"Geometry", "Point", "LineString", "Polygon", "MultiPoint", "MultiLineString", "MultiPolygon", "GeometryCollection"}[s]
}

// part gives the shape of a figure's parts.
func (s Shape) part() Shape {
	return []Shape{ShapePolygon: ShapeLine, ShapePoints: ShapePoint, ShapeLines: ShapeLine, ShapePolygons: ShapePolygon, ShapeCollection: AnyShape}[s]
}

// Figure is any geometry or geography of PostGIS with straight edges in two dimensions. It is printed as hexadecimal EWKB.
type Figure struct {
	Shape Shape
	// SRID names the coordinate system, or is zero. That of a part is zero.
	SRID int
	// A point or a line has Points. Any other has Parts, which for a polygon are its outer ring and then its holes.
	Points []Point
	Parts  []Figure
}

// errNoFigure quotes nothing, since a policy may meet it on a row that its user does not see.
var errNoFigure = sqlerr.Unsupported("a geometry or a geography that is malformed, curved, not finite or not of two dimensions, or that has an empty part or a collection inside,")

// IsEmpty reports whether it has no point.
func (f Figure) IsEmpty() bool { return len(f.Points)+len(f.Parts) == 0 }

// Every reports whether all of its points pass a test.
func (f Figure) Every(test func(Point) bool) bool {
	return !slices.ContainsFunc(f.Points, func(p Point) bool { return !test(p) }) &&
		!slices.ContainsFunc(f.Parts, func(part Figure) bool { return !part.Every(test) })
}

// ParseFigure reads a geometry, in WKT or hexadecimal WKB.
func ParseFigure(text string) (Figure, error) {
	read := readWKT
	if text != "" && text[0] == '0' {
		read = readWKB
	}
	f, ok := read(text)
	if !ok {
		return Figure{}, errNoFigure
	}
	return f.Checked()
}

// ParseFigureOnEarth reads a geography, or makes one of a geometry.
func ParseFigureOnEarth(text string) (Figure, error) {
	f, err := ParseFigure(text)
	f.SRID = cmp.Or(f.SRID, WGS84)
	if f.SRID != WGS84 || !f.Every(isOnEarth) {
		return Figure{}, errNotOnEarth
	}
	return f, err
}

// Checked refuses what PostGIS would reject or change.
func (f Figure) Checked() (Figure, error) {
	if !f.isWellFormed() || !f.Every(isFinite) {
		return Figure{}, errNoFigure
	}
	return f, checkSRID(f.SRID)
}

func (f Figure) isWellFormed() bool {
	for _, part := range f.Parts {
		last := len(part.Points) - 1
		if part.IsEmpty() || !part.isWellFormed() || f.Shape == ShapePolygon && (last < 3 || !sameBits(part.Points[0], part.Points[last])) {
			return false
		}
	}
	return f.IsEmpty() || (f.Shape == ShapePoint) == (len(f.Points) == 1)
}

// sameBits tells 0 from -0, as PostGIS does where a ring must close.
func sameBits(a, b Point) bool {
	return math.Float64bits(a.X) == math.Float64bits(b.X) && math.Float64bits(a.Y) == math.Float64bits(b.Y)
}

// Value prints the figure.
func (f Figure) Value() Value { return Text(fmt.Sprintf("%X", f.appendWKB(nil))) }

// emptyCoordinate is the NaN by which WKB tells an empty point.
const emptyCoordinate = 0x7ff8 << 48

func (f Figure) appendWKB(wkb []byte) []byte {
	order := binary.LittleEndian
	if f.SRID == 0 {
		wkb = order.AppendUint32(append(wkb, 1), uint32(f.Shape))
	} else {
		wkb = order.AppendUint32(order.AppendUint32(append(wkb, 1), uint32(f.Shape)|wkbHasSRID), uint32(f.SRID))
	}
	return f.appendBody(wkb)
}

func (f Figure) appendBody(wkb []byte) []byte {
	order := binary.LittleEndian
	if f.Shape != ShapePoint {
		wkb = order.AppendUint32(wkb, uint32(len(f.Points)+len(f.Parts)))
	} else if f.IsEmpty() {
		return order.AppendUint64(order.AppendUint64(wkb, emptyCoordinate), emptyCoordinate)
	}
	for _, p := range f.Points {
		wkb = order.AppendUint64(order.AppendUint64(wkb, math.Float64bits(p.X)), math.Float64bits(p.Y))
	}
	for _, part := range f.Parts {
		if f.Shape == ShapePolygon {
			wkb = part.appendBody(wkb)
		} else {
			wkb = part.appendWKB(wkb)
		}
	}
	return wkb
}

// wkbReader gives zeros once it has failed.
type wkbReader struct {
	rest   []byte
	failed bool
}

func readWKB(text string) (Figure, bool) {
	wkb, err := hex.DecodeString(text)
	r := wkbReader{rest: wkb, failed: err != nil}
	f := r.figure(AnyShape, true)
	return f, !r.failed && len(r.rest) == 0
}

func (r *wkbReader) take(bytes int) (n uint64) {
	r.failed = r.failed || len(r.rest) < bytes
	if r.failed {
		return 0
	}
	var word [8]byte
	r.rest = r.rest[copy(word[:bytes], r.rest):]
	return binary.LittleEndian.Uint64(word[:])
}

func (r *wkbReader) figure(wanted Shape, whole bool) Figure {
	order, shape, srid := r.take(1), Shape(r.take(4)), 0
	if whole && shape&wkbHasSRID != 0 {
		shape, srid = shape&^wkbHasSRID, int(r.take(4))
	}
	r.failed = r.failed || order != 1 || !shape.fits(wanted, whole)
	if r.failed {
		return Figure{}
	}
	f := r.body(shape)
	f.SRID = srid
	return f
}

// fits keeps collections out of each other, which also bounds the depth of reading.
func (s Shape) fits(wanted Shape, whole bool) bool {
	return s >= ShapePoint && (s < ShapeCollection || s == ShapeCollection && whole) && (wanted == AnyShape || s == wanted)
}

func (r *wkbReader) body(shape Shape) Figure {
	f, count := Figure{Shape: shape}, uint64(1)
	if shape != ShapePoint {
		count = r.take(4)
	}
	for ; count > 0 && !r.failed; count-- {
		switch {
		case shape == ShapePolygon:
			f.Parts = append(f.Parts, r.body(ShapeLine))
		case shape > ShapePolygon:
			f.Parts = append(f.Parts, r.figure(shape.part(), false))
		default:
			if x, y := r.take(8), r.take(8); shape == ShapeLine || x != emptyCoordinate || y != emptyCoordinate {
				f.Points = append(f.Points, Point{math.Float64frombits(x), math.Float64frombits(y)})
			}
		}
	}
	return f
}
