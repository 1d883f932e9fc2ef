package value

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"regexp"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Place is a point of PostGIS, as a geometry or a geography. It is printed as hexadecimal EWKB.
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

	wkbPoint, wkbHasSRID = 1, 1 << 29
	longestPlace         = 50
)

// errNoPlace quotes nothing, since a policy may meet it on a row that its user does not see.
var errNoPlace = sqlerr.Unsupported("a geometry or a geography other than a finite point of two dimensions, in WKT or hexadecimal WKB,")

var wktPoint = regexp.MustCompile(`^(?i)(?:SRID=(\d{1,5});)? *POINT *\( *` + wktNumber + ` +` + wktNumber + ` *\) *$`)

const wktNumber = `(-?(?:\d+(?:\.\d+)?|\.\d+)(?:e[-+]?\d+)?)`

// ParsePlace reads a geometry.
func ParsePlace(text string) (Place, error) {
	if text != "" && text[0] == '0' {
		return parseWKB(text)
	}
	parts := wktPoint.FindStringSubmatch(text)
	if parts == nil {
		return Place{}, errNoPlace
	}
	point, err := ParsePoint(parts[2] + "," + parts[3])
	if err != nil {
		return Place{}, errNoPlace
	}
	return NewPlace(point, countOr(parts[1], 0))
}

func parseWKB(text string) (Place, error) {
	if len(text) != longestPlace && len(text) != longestPlace-8 {
		return Place{}, errNoPlace
	}
	var scratch [longestPlace / 2]byte
	wkb, err := hex.AppendDecode(scratch[:0], []byte(text))
	if err != nil || wkb[0] != 1 {
		return Place{}, errNoPlace
	}
	kind, srid := uint32(wkbPoint), 0
	if len(text) == longestPlace {
		kind, srid = wkbPoint|wkbHasSRID, int(binary.LittleEndian.Uint32(wkb[5:]))
	}
	if binary.LittleEndian.Uint32(wkb[1:]) != kind {
		return Place{}, errNoPlace
	}
	x, y := binary.LittleEndian.Uint64(wkb[len(wkb)-16:]), binary.LittleEndian.Uint64(wkb[len(wkb)-8:])
	return NewPlace(Point{math.Float64frombits(x), math.Float64frombits(y)}, srid)
}

// NewPlace refuses what PostGIS takes for an empty point, or changes.
func NewPlace(p Point, srid int) (Place, error) {
	if size := max(math.Abs(p.X), math.Abs(p.Y)); math.IsNaN(size) || math.IsInf(size, 0) {
		return Place{}, errNoPlace
	} else if srid < 0 || srid > MaxSRID {
		return Place{}, sqlerr.Unsupported("an SRID that is negative or above %d", MaxSRID)
	}
	return Place{p, srid}, nil
}

// ParsePlaceOnEarth reads a geography, or makes one of a geometry.
func ParsePlaceOnEarth(text string) (Place, error) {
	p, err := ParsePlace(text)
	p.SRID = cmp.Or(p.SRID, WGS84)
	if p.SRID != WGS84 || math.Abs(p.X) > 180 || math.Abs(p.Y) > 90 {
		return Place{}, sqlerr.Unsupported("a geography with an SRID other than %d, a longitude beyond 180 or a latitude beyond 90", WGS84)
	}
	return p, err
}

// Value prints the place.
func (p Place) Value() Value {
	wkb := binary.LittleEndian.AppendUint32([]byte{1}, wkbPoint)
	if p.SRID != 0 {
		wkb = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(wkb[:1], wkbPoint|wkbHasSRID), uint32(p.SRID))
	}
	wkb = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(wkb, math.Float64bits(p.X)), math.Float64bits(p.Y))
	return Text(fmt.Sprintf("%X", wkb))
}
