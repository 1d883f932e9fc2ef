package value

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"math"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Place is a Figure that is one point.
type Place struct {
	Point
	// SRID names the coordinate system, or is zero.
	SRID int
}

const (
	// WGS84 is the SRID of longitudes and latitudes.
	WGS84 = 4326
	// MaxSRID is the last that PostGIS takes as it is.
	MaxSRID = 998_999

	wkbHasSRID   = 1 << 29
	longestPlace = 50
)

// These quote nothing, since a policy may meet them on a row that its user does not see.
var (
	errNoPlace    = sqlerr.Unsupported("a geometry or a geography other than a finite point of two dimensions, in WKT or hexadecimal WKB,")
	errNotOnEarth = sqlerr.Unsupported("a geography with an SRID other than %d, a longitude beyond 180 or a latitude beyond 90", WGS84)
)

// ParsePlace reads a geometry that is a point.
func ParsePlace(text string) (Place, error) {
	if p, ok := StoredPlace(text); ok {
		return p, nil
	}
	f, err := ParseFigure(text)
	if err != nil || f.Shape != ShapePoint || f.IsEmpty() {
		return Place{}, errNoPlace
	}
	return Place{f.Points[0], f.SRID}, nil
}

// StoredPlace reads a point as a column has it, and allocates nothing. For anything else it gives false.
func StoredPlace(text string) (_ Place, ok bool) {
	if len(text) != longestPlace && len(text) != longestPlace-8 {
		return Place{}, false
	}
	var scratch [longestPlace / 2]byte
	wkb, err := hex.AppendDecode(scratch[:0], []byte(text))
	if err != nil || wkb[0] != 1 {
		return Place{}, false
	}
	kind, srid := uint32(ShapePoint), 0
	if len(text) == longestPlace {
		kind, srid = kind|wkbHasSRID, int(binary.LittleEndian.Uint32(wkb[5:]))
	}
	x, y := binary.LittleEndian.Uint64(wkb[len(wkb)-16:]), binary.LittleEndian.Uint64(wkb[len(wkb)-8:])
	p, err := NewPlace(Point{math.Float64frombits(x), math.Float64frombits(y)}, srid)
	return p, err == nil && binary.LittleEndian.Uint32(wkb[1:]) == kind
}

// NewPlace refuses what PostGIS takes for an empty point, or changes.
func NewPlace(p Point, srid int) (Place, error) {
	if !isFinite(p) {
		return Place{}, errNoPlace
	}
	return Place{p, srid}, checkSRID(srid)
}

func isFinite(p Point) bool { return max(math.Abs(p.X), math.Abs(p.Y)) <= math.MaxFloat64 }

func isOnEarth(p Point) bool { return math.Abs(p.X) <= 180 && math.Abs(p.Y) <= 90 }

func checkSRID(srid int) error {
	if srid < 0 || srid > MaxSRID {
		return sqlerr.Unsupported("an SRID that is negative or above %d", MaxSRID)
	}
	return nil
}

// ParsePlaceOnEarth reads a geography that is a point, or makes one of a geometry.
func ParsePlaceOnEarth(text string) (Place, error) {
	p, err := ParsePlace(text)
	p.SRID = cmp.Or(p.SRID, WGS84)
	if p.SRID != WGS84 || !isOnEarth(p.Point) {
		return Place{}, errNotOnEarth
	}
	return p, err
}

// Figure gives the place as one.
func (p Place) Figure() Figure {
	return Figure{Shape: ShapePoint, SRID: p.SRID, Points: []Point{p.Point}}
}
