package value

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Some opaque types are understood: a few of PostgreSQL's own, and those of a few extensions, in whichever schema.
// A value is still held as it is printed, so reading one gives the text that PostgreSQL would print for it.

// The names of those types.
const (
	PointType     = "point"
	MACAddrType   = "macaddr"
	MACAddr8Type  = "macaddr8"
	LTreeType     = "ltree"
	LQueryType    = "lquery"
	HStoreType    = "hstore"
	CubeType      = "cube"
	VectorType    = "vector"
	GeometryType  = "geometry"
	GeographyType = "geography"
)

// IsExtensionType reports whether a name without a schema is that of an extension's type that is understood.
func IsExtensionType(name string) bool {
	switch name {
	case LTreeType, LQueryType, HStoreType, CubeType, VectorType, GeometryType, GeographyType:
		return true
	default:
		return false
	}
}

// Understood gives the name of such a type, or of an array's elements. It is empty for any other.
func (t Type) Understood() string {
	if t.Base != BaseOpaque || t.Composite || t.Nondeterministic {
		return ""
	}
	name := t.Name[strings.LastIndexByte(t.Name, '.')+1:]
	if IsExtensionType(name) || t.Name == builtInPrefix+PointType || t.Name == builtInPrefix+MACAddrType || t.Name == builtInPrefix+MACAddr8Type {
		return name
	}
	return ""
}

// maxOpaqueInput bounds the text that is read as one of those. The longest vector takes a quarter of it.
const maxOpaqueInput = 1 << 20

func (s *Style) parseOpaque(t Type, text string) (Value, error) {
	name := t.Understood()
	if name != "" && len(text) > maxOpaqueInput {
		return Null, unreadable(name)
	}
	switch name {
	case PointType:
		return printed(ParsePoint(text))
	case MACAddrType, MACAddr8Type:
		return parseMACAddress(name, text)
	case LTreeType:
		return s.ParseLTree(text)
	case LQueryType:
		return printed(s.ParseLQuery(text))
	case HStoreType:
		return parseHStore(text)
	case CubeType:
		return printed(ParseCube(text))
	case VectorType:
		return printed(parseVector(text))
	case GeometryType:
		return printed(ParseFigure(text))
	case GeographyType:
		return printed(ParseFigureOnEarth(text))
	default:
		return Text(text), nil
	}
}

func printed[T interface{ Value() Value }](parsed T, err error) (Value, error) {
	if err != nil {
		return Null, err
	}
	return parsed.Value(), nil
}

// unreadable refuses a text that is malformed or in a rare form, where those are not told apart. It quotes
// nothing, since a policy may meet that on a row that its user does not see.
func unreadable(typeName string) error {
	return sqlerr.Unsupported("reading this text as a value of type %s", typeName)
}
