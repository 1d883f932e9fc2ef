package builtin

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

const cannotCoerce sqlerr.Code = "42846"

// category groups types as pg_type.typcategory does.
type category byte

const (
	categoryArray    category = 'A'
	categoryBool     category = 'B'
	categoryDatetime category = 'D'
	categoryEnum     category = 'E'
	categoryNumber   category = 'N'
	categoryPseudo   category = 'P'
	categoryString   category = 'S'
	categoryTimespan category = 'T'
	categoryOther    category = 'U'
)

// numbers lists the numeric types so that each casts implicitly to those after it.
var numbers = []value.Base{value.BaseInt2, value.BaseInt4, value.BaseInt8, value.BaseNumeric, value.BaseFloat4, value.BaseFloat8}

func categoryOf(t value.Type) category {
	switch {
	case t.Base == value.BaseRecord || t.Base == value.BaseUnknown:
		return categoryPseudo
	case t.Array:
		return categoryArray
	case slices.Contains(numbers, t.Base):
		return categoryNumber
	}
	switch t.Base {
	case value.BaseBool:
		return categoryBool
	case value.BaseDate, value.BaseTime, value.BaseTimestamp, value.BaseTimestampTZ:
		return categoryDatetime
	case value.BaseEnum:
		return categoryEnum
	case value.BaseText, value.BaseVarchar, value.BaseChar, value.BaseName, value.BaseCIText:
		return categoryString
	case value.BaseInterval:
		return categoryTimespan
	default:
		return categoryOther
	}
}

func isString(t value.Type) bool { return categoryOf(t) == categoryString }

// CheckEquality fails for a type whose values cannot be compared.
func CheckEquality(t value.Type) error {
	if equalAsText(t) {
		return nil
	}
	switch t.Base {
	case value.BaseJSON, value.BaseJSONPath:
		return sqlerr.New(sqlerr.UndefinedFunction, "could not identify an equality operator for type %s", t)
	case value.BaseOpaque, value.BaseTSVector, value.BaseTSQuery:
		return sqlerr.Unsupported("comparing values of type %s", t)
	}
	return nil
}

// Comparable is the type that both sides of a comparison are cast to, so that value.Compare gives
// what PostgreSQL's operator does.
func Comparable(a, b value.Type) (value.Type, error) {
	a, b = a.Unmodified(), b.Unmodified()
	if a.Base == value.BaseUnknown {
		a = b
	}
	if b.Base == value.BaseUnknown {
		b = a
	}
	either := func(base value.Base) bool { return a == value.Of(base) || b == value.Of(base) }
	for _, t := range []value.Type{a, b} {
		if err := CheckEquality(t); err != nil {
			return value.Type{}, err
		}
	}
	switch {
	case a.Base == value.BaseUnknown:
		return value.Of(value.BaseText), nil
	case a == b:
		return a, nil
	case a.Array || b.Array:
	case isString(a) && isString(b) && either(value.BaseChar) && either(value.BaseVarchar):
		return value.Of(value.BaseChar), nil
	case isString(a) && isString(b):
		return value.Of(value.BaseText), nil
	case categoryOf(a) == categoryNumber && categoryOf(b) == categoryNumber && either(value.BaseFloat4):
		return value.Of(value.BaseFloat8), nil
	case castsImplicitly(a, b):
		return b, nil
	case castsImplicitly(b, a):
		return a, nil
	}
	return value.Type{}, sqlerr.New(sqlerr.UndefinedFunction, "operator does not exist: %s = %s", a, b)
}
