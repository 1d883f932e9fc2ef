package builtin

import (
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file has the modifiers of the types that are held as their text, as in bit(2) or vector(3).

// ExtensionModifier gives the Mod that some words stand for after an extension's type, or zero if that is not known.
func ExtensionModifier(t value.Type, words []string) int32 {
	switch t.Understood() {
	case value.VectorType:
		if size, err := strconv.Atoi(strings.Join(words, ",")); err == nil && size >= 1 && size <= value.MaxVectorDimensions {
			return int32(size) + 1
		}
	case value.GeometryType, value.GeographyType:
		if typmod, ok := value.ShapeModifier(words, t.Understood() == value.GeographyType); ok {
			return typmod + 1
		}
	}
	return 0
}

// UnchangedByModifier gives the function that passes on a value which has t's modifier already. It refuses
// any other, which PostgreSQL would change or reject. A vector of another size gets pgvector's error.
func UnchangedByModifier(t value.Type) *Func {
	typmod := int(t.Mod) - 1
	return elementwise("modifier "+strconv.Itoa(typmod), t, t.Element(), func(v value.Value) (value.Value, error) {
		switch {
		case hasModifier(t, typmod, v):
			return v, nil
		case t.Understood() == value.VectorType:
			return value.Null, sqlerr.New(dataException, "expected %d dimensions, not %d", typmod, dimensionsOf(v))
		}
		return value.Null, sqlerr.Unsupported("fitting this value to the modifier of type %s", t.ColumnName())
	})
}

func hasModifier(t value.Type, typmod int, v value.Value) bool {
	switch text := v.Str(); t.Name[strings.LastIndexByte(t.Name, '.')+1:] {
	case "timetz":
		_, fraction, _ := strings.Cut(text, ".")
		return strings.IndexAny(fraction, "+-") <= typmod
	case "bit":
		return len(text) == typmod
	case "varbit":
		return len(text) <= typmod
	case value.VectorType, "halfvec":
		return dimensionsOf(v) == typmod
	case "sparsevec":
		return strings.HasSuffix(text, "/"+strconv.Itoa(typmod))
	case value.GeometryType, value.GeographyType:
		return value.HasShape(text, typmod)
	}
	return false
}
