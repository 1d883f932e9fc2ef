package builtin

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// figurePrinter prints WKT or GeoJSON, with coordinates of so many digits.
type figurePrinter struct {
	strings.Builder
	digits int64
	err    error
}

func asWKT(f value.Figure, digits []value.Value) (value.Value, error) {
	p := figurePrinter{digits: optional(digits, 0, integer(15)).Int()}
	p.wkt(f)
	return textOrError(p.String(), p.err)
}

func (p *figurePrinter) wkt(f value.Figure) {
	p.WriteString(strings.ToUpper(f.Shape.String()))
	switch {
	case f.IsEmpty():
		p.WriteString(" EMPTY")
	case f.Shape == value.ShapeCollection:
		printList(p, "()", f.Parts, p.wkt)
	default:
		p.wktBody(f)
	}
}

func (p *figurePrinter) wktBody(f value.Figure) {
	if f.Parts != nil {
		printList(p, "()", f.Parts, p.wktBody)
	} else {
		printList(p, "()", f.Points, func(point value.Point) { p.pair(point, ' ') })
	}
}

// The options of st_asgeojson.
const namesSystem, namesOtherSystem = 2, 8

func figureAsJSON(t value.Base) func(value.Figure, []value.Value) (value.Value, error) {
	return func(f value.Figure, _ []value.Value) (value.Value, error) {
		text, err := geoJSON(f, 15, namesSystem)
		return documentMaker(t)([]byte(text), err)
	}
}

func geoJSON(f value.Figure, digits, options int64) (string, error) {
	system := ""
	switch {
	case options != 0 && (options != namesSystem && options != namesOtherSystem || f.SRID != 0 && f.SRID != value.WGS84):
		return "", sqlerr.Unsupported("GeoJSON with a bounding box, or with the name of an SRID other than %d,", value.WGS84)
	case options == namesSystem && f.SRID != 0:
		system = `"crs":{"type":"name","properties":{"name":"EPSG:4326"}},`
	}
	p := figurePrinter{digits: digits}
	p.object(f, system)
	return p.String(), p.err
}

func (p *figurePrinter) object(f value.Figure, system string) {
	fmt.Fprintf(p, `{"type":"%s",%s`, f.Shape, system)
	if f.Shape == value.ShapeCollection {
		p.WriteString(`"geometries":`)
		printList(p, "[]", f.Parts, func(part value.Figure) { p.object(part, "") })
	} else {
		p.WriteString(`"coordinates":`)
		p.coordinates(f)
	}
	p.WriteByte('}')
}

func (p *figurePrinter) coordinates(f value.Figure) {
	position := func(point value.Point) { p.pair(point, ',') }
	switch f.Shape {
	case value.ShapePoint:
		printList(p, "[]", f.Points, position)
	case value.ShapeLine:
		printList(p, "[]", f.Points, func(point value.Point) { printList(p, "[]", []value.Point{point}, position) })
	default:
		printList(p, "[]", f.Parts, p.coordinates)
	}
}

func printList[T any](p *figurePrinter, brackets string, list []T, each func(T)) {
	p.WriteByte(brackets[0])
	for i, element := range list {
		if i > 0 {
			p.WriteByte(',')
		}
		each(element)
	}
	p.WriteByte(brackets[1])
}

func (p *figurePrinter) pair(point value.Point, separator byte) {
	p.number(point.X)
	p.WriteByte(separator)
	p.number(point.Y)
}

func (p *figurePrinter) number(f float64) {
	if size := math.Abs(f); f != 0 && size <= 1e-8 || size >= 1e15 {
		p.err = sqlerr.Unsupported("the text of a coordinate below 1e-8 or above 1e15")
		return
	}
	p.WriteString(roundedDecimal(f, int(max(p.digits, 0))))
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
