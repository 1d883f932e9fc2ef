package builtin

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// definePostGIS declares functions of points. Any other shape is refused when it is met.
func definePostGIS(r *registry) {
	r.aliases("st_makepoint st_point", "(float8, float8) geometry", makePlace)
	r.def("st_point(float8, float8, int4) geometry", makePlace)
	r.def("geometry(point) geometry", ofOne(value.ParsePoint, func(p value.Point, _ []value.Value) (value.Value, error) { return inSystem(value.Place{Point: p}, nil) }))
	r.aliases("st_geomfromtext st_geometryfromtext st_geomfromewkt", "(text) geometry", ofOne(readWKT, inSystem))
	r.aliases("st_geomfromtext st_geometryfromtext", "(text, int4) geometry", ofOne(readWKT, inSystem))
	r.aliases("st_geogfromtext st_geographyfromtext", "(text) geography", ofOne(readWKT, func(p value.Place, _ []value.Value) (value.Value, error) {
		p, err := value.ParsePlaceOnEarth(p.Value().Str())
		return p.Value(), err
	}))
	r.def("geography(geometry) geography", ofOne(value.ParsePlaceOnEarth, inSystem))
	r.total("text(geometry) text", func(a []value.Value) value.Value { return a[0] })
	for declaration, f := range map[string]func(value.Place, []value.Value) (value.Value, error){
		"geometry(text) geometry": inSystem, "geometry(geography) geometry": inSystem, "st_setsrid(geometry, int4) geometry": inSystem,
		"st_x(geometry) float8": func(p value.Place, _ []value.Value) (value.Value, error) { return value.Float8(p.X), nil },
		"st_y(geometry) float8": func(p value.Place, _ []value.Value) (value.Value, error) { return value.Float8(p.Y), nil },
		"point(geometry) point": func(p value.Place, _ []value.Value) (value.Value, error) { return p.Point.Value(), nil },
		"json(geometry) json":   placeAsJSON(value.BaseJSON), "jsonb(geometry) jsonb": placeAsJSON(value.BaseJSONB),
	} {
		r.def(declaration, ofOne(value.ParsePlace, f))
	}
	for t, options := range map[string]int{value.GeometryType: namesOtherSystem, value.GeographyType: 0} {
		r.def("st_srid("+t+") int4", ofOne(value.ParsePlace, func(p value.Place, _ []value.Value) (value.Value, error) { return integer(p.SRID), nil }))
		r.def("st_astext("+t+") text", ofOne(value.ParsePlace, asWKT))
		r.def("st_astext("+t+", int4) text", ofOne(value.ParsePlace, asWKT))
		r.def("st_asgeojson("+t+", int4, int4) text", ofOne(value.ParsePlace, func(p value.Place, a []value.Value) (value.Value, error) {
			return textOrError(geoJSON(p, optional(a, 0, integer(9)).Int(), optional(a, 1, integer(options)).Int()))
		}))
	}
	definePlaceDistances(r)
}

func makePlace(args []value.Value) (value.Value, error) {
	return inSystem(value.Place{Point: value.Point{X: args[0].Float(), Y: args[1].Float()}}, args[2:])
}

// inSystem gives a place the SRID that may follow it.
func inSystem(p value.Place, srid []value.Value) (value.Value, error) {
	p, err := value.NewPlace(p.Point, int(optional(srid, 0, integer(p.SRID)).Int()))
	return p.Value(), err
}

func readWKT(text string) (value.Place, error) {
	if strings.HasPrefix(text, "0") {
		return value.Place{}, sqlerr.Unsupported("hexadecimal in place of WKT")
	}
	return value.ParsePlace(text)
}

func asWKT(p value.Place, digits []value.Value) (value.Value, error) {
	both, err := coordinatesText(p, " ", optional(digits, 0, integer(15)).Int())
	return textOrError("POINT("+both+")", err)
}

// The options of st_asgeojson.
const namesSystem, namesOtherSystem = 2, 8

func placeAsJSON(t value.Base) func(value.Place, []value.Value) (value.Value, error) {
	return func(p value.Place, _ []value.Value) (value.Value, error) {
		text, err := geoJSON(p, 15, namesSystem)
		return documentMaker(t)([]byte(text), err)
	}
}

func geoJSON(p value.Place, digits, options int64) (string, error) {
	system := ""
	switch {
	case options != 0 && (options != namesSystem && options != namesOtherSystem || p.SRID != 0 && p.SRID != value.WGS84):
		return "", sqlerr.Unsupported("GeoJSON with a bounding box, or with the name of an SRID other than %d,", value.WGS84)
	case options == namesSystem && p.SRID != 0:
		system = `"crs":{"type":"name","properties":{"name":"EPSG:4326"}},`
	}
	both, err := coordinatesText(p, ",", digits)
	return fmt.Sprintf(`{"type":"Point",%s"coordinates":[%s]}`, system, both), err
}

func coordinatesText(p value.Place, separator string, digits int64) (string, error) {
	var both []string
	for _, f := range []float64{p.X, p.Y} {
		if size := math.Abs(f); f != 0 && size <= 1e-8 || size >= 1e15 {
			return "", sqlerr.Unsupported("the text of a coordinate below 1e-8 or above 1e15")
		}
		both = append(both, roundedDecimal(f, int(max(digits, 0))))
	}
	return strings.Join(both, separator), nil
}

// roundedDecimal rounds the shortest text of a number, and not the number itself. A tie goes to the even digit.
func roundedDecimal(f float64, digits int) string {
	text := strconv.FormatFloat(f, 'f', -1, 64)
	whole, fraction, _ := strings.Cut(text, ".")
	if len(fraction) > digits {
		kept, _ := strconv.ParseUint(strings.TrimPrefix(whole, "-")+fraction[:digits], 10, 64) // It has at most 17 digits.
		if dropped := fraction[digits:]; dropped > "5" || dropped == "5" && kept%2 == 1 {
			kept++
		}
		padded := fmt.Sprintf("%0*d", digits+1, kept)
		point := len(padded) - digits
		text = strings.TrimRight(whole, "0123456789") + padded[:point] + strings.TrimRight("."+padded[point:], ".0")
	}
	if text == "-0" {
		return "0"
	}
	return text
}
