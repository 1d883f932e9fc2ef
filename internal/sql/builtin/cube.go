package builtin

import (
	"math"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineCube(r *registry) {
	for _, args := range []string{"float8", "float8[]", "float8, float8", "float8[], float8[]"} {
		r.def("cube("+args+") cube", func(a []value.Value) (value.Value, error) { return extendCube(value.Cube{}, a) })
	}
	r.def("cube(cube, float8) cube", ofOne(value.ParseCube, extendCube))
	r.def("cube(cube, float8, float8) cube", ofOne(value.ParseCube, extendCube))
	r.def("cube_enlarge(cube, float8, int4) cube", ofOne(value.ParseCube, func(c value.Cube, a []value.Value) (value.Value, error) {
		return enlarge(c, a[0].Float(), int(a[1].Int()))
	}))
	for declaration, fact := range map[string]func(value.Cube, []value.Value) value.Value{
		"cube_dim(cube) int4":              func(c value.Cube, _ []value.Value) value.Value { return integer(len(c.From)) },
		"cube_is_point(cube) bool":         func(c value.Cube, _ []value.Value) value.Value { return value.Bool(c.IsPoint()) },
		"cube_ll_coord(cube, int4) float8": func(c value.Cube, a []value.Value) value.Value { return value.Float8(sideOf(c, int(a[0].Int())-1).low) },
		"cube_ur_coord(cube, int4) float8": func(c value.Cube, a []value.Value) value.Value {
			return value.Float8(sideOf(c, int(a[0].Int())-1).high)
		},
	} {
		r.def(declaration, ofOne(value.ParseCube, func(c value.Cube, a []value.Value) (value.Value, error) { return fact(c, a), nil }))
	}
	for names, test := range map[string]func(a, b value.Cube) bool{
		"@> cube_contains": cubeContains, "<@ cube_contained": func(a, b value.Cube) bool { return cubeContains(b, a) }, "&& cube_overlap": cubesOverlap,
	} {
		r.aliases(names, "(cube, cube) bool", ofTwo(value.ParseCube, func(a, b value.Cube, _ []value.Value) (value.Value, error) { return value.Bool(test(a, b)), nil }))
	}
	r.measured("<->(cube, cube) float8", cubeSample, betweenCubes)
	r.measured("cube_distance(cube, cube) float8", cubeSample, betweenCubes)
}

var errOddCube = sqlerr.Unsupported("a cube with NULL or NaN in it, with uneven corners, or without 1 to %d dimensions", value.MaxCubeDimensions)

func checkedCube(c value.Cube) (value.Value, error) {
	if len(c.From) != len(c.To) || len(c.From) == 0 || len(c.From) > value.MaxCubeDimensions || slices.ContainsFunc(slices.Concat(c.From, c.To), math.IsNaN) {
		return value.Null, errOddCube
	}
	return c.Value(), nil
}

// extendCube adds a number or an array to each corner. One argument serves for both.
func extendCube(c value.Cube, args []value.Value) (value.Value, error) {
	extend := func(corner []float64, v value.Value) []float64 {
		corner = slices.Clip(corner) // A point has one slice for both.
		if v.Kind() != value.KindArray {
			return append(corner, v.Float())
		}
		for element := range v.All() {
			if element.IsNull() {
				return nil
			}
			corner = append(corner, element.Float())
		}
		return corner
	}
	return checkedCube(value.Cube{From: extend(c.From, args[0]), To: extend(c.To, args[len(args)-1])})
}

// side is a cube's extent in one dimension. It is zero in those that the cube lacks.
type side struct{ low, high float64 }

func sideOf(c value.Cube, i int) side {
	switch {
	case i < 0 || i >= len(c.From):
		return side{}
	case c.From[i] == c.To[i]: // They may be zeros of two signs.
		return side{c.To[i], c.To[i]}
	default:
		return side{min(c.From[i], c.To[i]), max(c.From[i], c.To[i])}
	}
}

func cubeContains(whole, part value.Cube) bool {
	for i := range part.From {
		if outer, inner := sideOf(whole, i), sideOf(part, i); outer.low > inner.low || outer.high < inner.high {
			return false
		}
	}
	return true
}

// gap is the distance between two cubes in one dimension.
func gap(a, b side) float64 {
	switch {
	case a.high < b.low:
		return b.low - a.high
	case a.low > b.high:
		return a.low - b.high
	case a.high == b.low:
		return b.low - a.high // That is NaN at an infinity.
	default:
		return 0
	}
}

func cubesOverlap(a, b value.Cube) bool {
	for i := range max(len(a.From), len(b.From)) {
		if gap(sideOf(a, i), sideOf(b, i)) > 0 {
			return false
		}
	}
	return true
}

func betweenCubes(way fusing) evalFunc {
	return ofTwo(value.ParseCube, func(a, b value.Cube, _ []value.Value) (value.Value, error) {
		return value.Float8(way.cubeDistance(a, b)), nil
	})
}

func (way fusing) cubeDistance(a, b value.Cube) float64 {
	if len(a.From) < len(b.From) {
		a, b = b, a
	}
	sum := 0.0
	for i := range a.From {
		d := gap(sideOf(a, i), sideOf(b, i))
		sum = way.add(d, d, sum, 1)
	}
	return math.Sqrt(sum)
}

// enlarge moves each side out. Unless that shrinks the cube, it then has at least so many dimensions.
func enlarge(c value.Cube, by float64, dimensions int) (value.Value, error) {
	if by <= 0 {
		dimensions = 0
	}
	var larger value.Cube
	for i := range max(len(c.From), min(dimensions, value.MaxCubeDimensions)) {
		low, high := sideOf(c, i).low-by, sideOf(c, i).high+by
		if low > high {
			low, high = (low+high)/2, (low+high)/2
		}
		larger.From, larger.To = append(larger.From, low), append(larger.To, high)
	}
	return checkedCube(larger)
}
