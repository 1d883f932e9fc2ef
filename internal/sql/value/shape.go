package value

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
)

// PostGIS's modifier has an SRID above a shape's number, and below that a bit each for Z and M. A zero SRID or shape allows all.
const sridShift, shapeShift, shapeMask = 8, 2, 0x3f

// shapes has those whose numbers are the same in a modifier and in WKB.
var shapes = []string{"geometry", "point", "linestring", "polygon", "multipoint", "multilinestring", "multipolygon", "geometrycollection"}

// ShapeModifier gives the modifier of a geometry, or of a geography, for a shape of two dimensions, and perhaps an SRID.
func ShapeModifier(words []string, onEarth bool) (typmod int32, ok bool) {
	shape, srid := slices.Index(shapes, strings.ToLower(words[0])), 0
	var err error
	if len(words) > 1 {
		srid, err = strconv.Atoi(strings.Join(words[1:], ","))
	}
	if onEarth {
		srid = cmp.Or(srid, WGS84)
	}
	if err != nil || shape < 0 || srid < 0 || srid > MaxSRID || onEarth && srid != WGS84 {
		return 0, false
	}
	return int32(srid<<sridShift | shape<<shapeShift), true
}

// ShapeOf gives the shape that a type's modifier demands, and whether a Figure can have that.
func ShapeOf(t Type) (shape Shape, isFigure bool) {
	if name := t.Understood(); t.Mod == 0 || name != GeometryType && name != GeographyType {
		return AnyShape, true
	}
	typmod := t.Mod - 1
	shape = Shape(typmod >> shapeShift & shapeMask)
	return shape, typmod&3 == 0 && shape <= ShapeCollection
}

// HasShape reports whether a geometry or a geography fits a modifier as it is. It reads only the header of
// the EWKB: the byte order, the shape with its flags, and the SRID if there is one.
func HasShape(text string, typmod int) bool {
	const headerBytes = 9
	header, err := hex.DecodeString(text[:min(len(text), 2*headerBytes)])
	if err != nil || len(header) < headerBytes || header[0] != 1 {
		return false
	}
	flagged, srid := int(binary.LittleEndian.Uint32(header[1:])), 0
	if flagged&wkbHasSRID != 0 {
		srid = int(binary.LittleEndian.Uint32(header[5:]))
	}
	wantedSRID, wantedShape := typmod>>sridShift, typmod>>shapeShift&shapeMask
	return flagged>>30 == typmod&3 && (wantedSRID == 0 || wantedSRID == srid) &&
		(wantedShape == 0 || wantedShape == flagged&shapeMask && wantedShape < len(shapes))
}
