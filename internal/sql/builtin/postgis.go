package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// definePostGIS declares functions of figures in two dimensions. Those of pointsOnly refuse any other when they meet it.
func definePostGIS(r *registry) {
	r.aliases("st_makepoint st_point", "(float8, float8) geometry", makePlace)
	r.def("st_point(float8, float8, int4) geometry", makePlace)
	r.def("st_makeenvelope(float8, float8, float8, float8, int4) geometry", makeEnvelope)
	r.def("geometry(point) geometry", ofOne(value.ParsePoint, placeIn))
	r.aliases("st_geomfromtext st_geometryfromtext st_geomfromewkt", "(text) geometry", ofOne(onlyWKT(value.ParseFigure), inSystem))
	r.aliases("st_geomfromtext st_geometryfromtext", "(text, int4) geometry", ofOne(onlyWKT(value.ParseFigure), inSystem))
	r.aliases("st_geogfromtext st_geographyfromtext", "(text) geography", ofOne(onlyWKT(value.ParseFigureOnEarth), inSystem))
	r.def("geography(geometry) geography", ofOne(value.ParseFigureOnEarth, inSystem))
	r.total("text(geometry) text", func(a []value.Value) value.Value { return a[0] })
	for declaration, f := range map[string]func(value.Figure, []value.Value) (value.Value, error){
		"geometry(text) geometry": inSystem, "geometry(geography) geometry": inSystem, "st_setsrid(geometry, int4) geometry": inSystem,
		"json(geometry) json": figureAsJSON(value.BaseJSON), "jsonb(geometry) jsonb": figureAsJSON(value.BaseJSONB),
	} {
		r.def(declaration, ofOne(value.ParseFigure, f))
	}
	for declaration, f := range map[string]func(value.Place, []value.Value) (value.Value, error){
		"st_x(geometry) float8": func(p value.Place, _ []value.Value) (value.Value, error) { return value.Float8(p.X), nil },
		"st_y(geometry) float8": func(p value.Place, _ []value.Value) (value.Value, error) { return value.Float8(p.Y), nil },
		"point(geometry) point": func(p value.Place, _ []value.Value) (value.Value, error) { return p.Value(), nil },
	} {
		r.def(declaration, ofOne(value.ParsePlace, f))
	}
	for t, options := range map[string]int{value.GeometryType: namesOtherSystem, value.GeographyType: 0} {
		r.def("st_srid("+t+") int4", ofOne(value.ParseFigure, func(f value.Figure, _ []value.Value) (value.Value, error) { return integer(f.SRID), nil }))
		r.def("st_astext("+t+") text", ofOne(value.ParseFigure, asWKT))
		r.def("st_astext("+t+", int4) text", ofOne(value.ParseFigure, asWKT))
		r.def("st_asgeojson("+t+", int4, int4) text", ofOne(value.ParseFigure, func(f value.Figure, a []value.Value) (value.Value, error) {
			return textOrError(geoJSON(f, optional(a, 0, integer(9)).Int(), optional(a, 1, integer(options)).Int()))
		}))
	}
	definePlaceDistances(r)
	defineAreas(r)
}

var pointsOnly = []string{"st_x", "st_y", "point", "st_distance", "st_distancesphere", "st_dwithin", "<->"}

// CheckShapes refuses a call of PostGIS if the modifiers of its arguments' types say that no value could be served.
func (f *Func) CheckShapes() error {
	name, ofPostGIS := strings.CutPrefix(f.Name, "postgis.")
	if !ofPostGIS || name == "text" {
		return nil
	}
	var shapes []value.Shape
	for _, t := range f.Args {
		shape, served := value.ShapeOf(t)
		if !served {
			return sqlerr.Unsupported("%s of a geometry or a geography that is curved, or not of two dimensions,", name)
		} else if shape > value.ShapePoint && slices.Contains(pointsOnly, name) {
			return sqlerr.Unsupported("%s of a %s, or of anything but points,", name, shape)
		}
		shapes = append(shapes, shape)
	}
	if test, found := areaTests[name]; found && !test.mayTake(shapes[0], shapes[1]) {
		return test.refusal(name)
	}
	return nil
}

func makePlace(args []value.Value) (value.Value, error) {
	return placeIn(value.Point{X: args[0].Float(), Y: args[1].Float()}, args[2:])
}

func placeIn(point value.Point, srid []value.Value) (value.Value, error) {
	p, err := value.NewPlace(point, int(optional(srid, 0, integer(0)).Int()))
	return p.Figure().Value(), err
}

func makeEnvelope(args []value.Value) (value.Value, error) {
	left, bottom, right, top := args[0].Float(), args[1].Float(), args[2].Float(), args[3].Float()
	ring := []value.Point{{X: left, Y: bottom}, {X: left, Y: top}, {X: right, Y: top}, {X: right, Y: bottom}, {X: left, Y: bottom}}
	return inSystem(value.Figure{Shape: value.ShapePolygon, Parts: []value.Figure{{Shape: value.ShapeLine, Points: ring}}}, args[4:])
}

// inSystem gives a figure the SRID that may follow it.
func inSystem(f value.Figure, srid []value.Value) (value.Value, error) {
	f.SRID = int(optional(srid, 0, integer(f.SRID)).Int())
	f, err := f.Checked()
	return f.Value(), err
}

func onlyWKT(read func(string) (value.Figure, error)) func(string) (value.Figure, error) {
	return func(text string) (value.Figure, error) {
		if strings.HasPrefix(text, "0") {
			return value.Figure{}, sqlerr.Unsupported("hexadecimal in place of WKT")
		}
		return read(text)
	}
}
