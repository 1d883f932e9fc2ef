package value

import (
	"math"
	"slices"
	"strings"
)

// Point is PostgreSQL's own type of that name.
type Point struct{ X, Y float64 }

// ParsePoint reads "(x,y)" or "x,y".
func ParsePoint(text string) (Point, error) {
	inside, _ := enclosed(text, "()")
	both, err := parseFloats(inside, BaseFloat8, 2)
	if err != nil {
		return Point{}, err
	} else if len(both) != 2 {
		return Point{}, invalidText(PointType, text)
	}
	return Point{both[0], both[1]}, nil
}

// Value prints the point.
func (p Point) Value() Value {
	return Text(string(appendFloats(nil, "()", ",", Float8(p.X), Float8(p.Y))))
}

// enclosed gives what is between two brackets, or else the text itself.
func enclosed(text, brackets string) (inside string, found bool) {
	if text = trimSpace(text); len(text) < 2 || text[0] != brackets[0] || text[len(text)-1] != brackets[1] {
		return text, false
	}
	return text[1 : len(text)-1], true
}

// parseFloats reads numbers with commas between them, and fails for more than most.
func parseFloats(list string, width Base, most int) ([]float64, error) {
	items := strings.SplitN(list, ",", most)
	floats := make([]float64, len(items))
	for i, item := range items {
		v, err := Parse(Of(width), item)
		if err != nil {
			return nil, err
		}
		floats[i] = v.Float()
	}
	return floats, nil
}

func appendFloats(dst []byte, brackets, separator string, floats ...Value) []byte {
	dst = append(dst, brackets[0])
	for i, f := range floats {
		if i > 0 {
			dst = append(dst, separator...)
		}
		dst = AppendText(dst, f)
	}
	return append(dst, brackets[1])
}

// MaxCubeDimensions is the extension's own bound.
const MaxCubeDimensions = 100

// Cube is a box by two opposite corners, in no order. They are equal in a point.
type Cube struct{ From, To []float64 }

// ParseCube reads one or two corners. It refuses NaN, with which the text does not say whether the cube is a point.
func ParseCube(text string) (Cube, error) {
	inside, bracketed := enclosed(text, "[]")
	corners := []string{inside}
	if end := strings.IndexByte(inside, ')') + 1; end > 0 && trimSpace(inside[end:]) != "" {
		second, separated := strings.CutPrefix(trimSpace(inside[end:]), ",")
		if _, whole := enclosed(second, "()"); !separated || !whole {
			return Cube{}, invalidText(CubeType, text)
		}
		corners = []string{inside[:end], second}
	} else if bracketed {
		return Cube{}, invalidText(CubeType, text)
	}
	var both [2][]float64
	for i, corner := range corners {
		list, _ := enclosed(corner, "()")
		floats, err := parseFloats(list, BaseFloat8, MaxCubeDimensions)
		if err != nil || slices.ContainsFunc(floats, math.IsNaN) || strings.ContainsAny(list, "xX") {
			return Cube{}, unreadable(CubeType)
		}
		both[i], both[1] = floats, floats
	}
	if len(both[0]) != len(both[1]) {
		return Cube{}, invalidText(CubeType, text)
	}
	return Cube{both[0], both[1]}, nil
}

// IsPoint reports whether the corners are equal.
func (c Cube) IsPoint() bool { return slices.Equal(c.From, c.To) }

// Value prints the cube.
func (c Cube) Value() Value {
	corner := func(floats []float64) string {
		values := make([]Value, len(floats))
		for i, f := range floats {
			values[i] = Float8(f)
		}
		return string(appendFloats(nil, "()", ", ", values...))
	}
	if c.IsPoint() {
		return Text(corner(c.From))
	}
	return Text(corner(c.From) + "," + corner(c.To))
}
