package builtin

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var errOrBasic = sqlerr.New(sqlerr.FeatureNotSupported, "the case and classes of this column's letters are not known: %s", catalog.OrBasicRefusal)

// Collate gives f as it behaves under a collation. Most functions come back as they are.
func Collate(f *Func, c catalog.Collation) (*Func, error) {
	if f.localized == nil {
		return f, nil
	}
	if c.OrBasic {
		return nil, errOrBasic
	}
	letters, err := collation.LettersOf(c)
	if err != nil {
		return nil, err
	}
	if f.matches {
		letters = collation.PatternLettersOf(c)
	}
	return f.under(letters), nil
}

// CollateRows is Collate for a function that returns rows.
func CollateRows(f *SetFunc, c catalog.Collation) *SetFunc {
	if f.localized == nil {
		return f
	}
	local, letters := *f, collation.PatternLettersOf(c)
	local.Name, local.Eval, local.localized = f.Name+" "+string(letters), f.localized(letters), nil
	if c.OrBasic {
		local.Name, local.Eval = f.Name+" refused", func([]value.Value, func([]value.Value) error) error { return errOrBasic }
	}
	return &local
}

func (f *Func) under(letters collation.Letters) *Func {
	local := *f
	local.Name, local.Eval, local.localized = f.Name+" "+string(letters), f.localized(letters), nil
	return &local
}

// SortKey gives a function that maps values of type t to ones that value.Compare puts in the right
// order. It is nil if they are in that order already. It fails for an order that it cannot match.
func SortKey(t value.Type, c catalog.Collation, enumLabels []string) (*Func, error) {
	if err := CheckEquality(t); err != nil {
		return nil, err
	}
	switch {
	case t.Base == value.BaseEnum:
		return elementwise(fmt.Sprintf("sort key %q", enumLabels), t, value.Of(value.BaseInt4), enumPosition(t, enumLabels)), nil
	case t.Understood() == value.LTreeType:
		return ltreeKey(t), nil
	case t.Element() == inet || t.Element() == cidr:
		return addressKey(t), nil
	case t.Element().Unmodified() == zonedTime:
		return zonedTimeKey(t), nil
	case equalAsText(t) && !hasKnownOrder(t):
		return nil, sqlerr.Unsupported("ordering values of type %s", t)
	case t.Base == value.BaseName: // Its own collation is C.
		return nil, nil
	case !isString(t.Element()) && t.Base != value.BaseUnknown && t.Base != value.BaseJSONB && t.Base != value.BaseRecord:
		return nil, nil
	}
	appendKey, err := collation.Order(c)
	switch {
	case err != nil || appendKey == nil:
		return nil, err
	case t.Base == value.BaseRecord:
		return nil, sqlerr.Unsupported("ordering %s in the collation %q", t, c.Locale)
	}
	name := fmt.Sprintf("sort key %s %q", c.Provider, c.Locale)
	if c.Version != "" {
		name += " of version " + c.Version
	}
	if t.Base == value.BaseJSONB {
		return elementwise(name+" in jsonb", t, value.Of(value.BaseBytea), jsonbKey(appendKey)), nil
	}
	return elementwise(name, t, value.Of(value.BaseBytea), func(v value.Value) (value.Value, error) {
		text := v.Str()
		switch v.Kind() {
		case value.KindChar:
			text = strings.TrimRight(text, " ")
		case value.KindCIText, value.KindLocalCIText:
			text = v.Folded()
		}
		key, err := appendKey(make([]byte, 0, 8*len(text)+8), text)
		return value.Bytes(string(key)), err
	}), nil
}

// jsonbKey orders documents as PostgreSQL does, with their strings and keys in a collation.
func jsonbKey(appendKey collation.KeyFunc) conversion {
	return func(v value.Value) (_ value.Value, failure error) {
		key := value.AppendJSONBKey(nil, v, func(text string) value.Value {
			weights, err := appendKey(nil, text)
			failure = cmp.Or(failure, err)
			return value.Bytes(string(weights))
		})
		return value.Bytes(string(key)), failure
	}
}

// EnumCheck gives a function that passes on a value of an enum, or an array of them, if it has
// only known labels.
func EnumCheck(t value.Type, labels []string) *Func {
	position := enumPosition(t, labels)
	return elementwise(fmt.Sprintf("enum %q", labels), t, t.Element(), func(v value.Value) (value.Value, error) {
		_, err := position(v)
		return v, err
	})
}

func enumPosition(t value.Type, labels []string) conversion {
	positions := make(map[string]int64, len(labels))
	for i, label := range labels {
		positions[label] = int64(i)
	}
	return func(v value.Value) (value.Value, error) {
		position, known := positions[v.Str()]
		if !known {
			return value.Null, sqlerr.New(sqlerr.InvalidText, "invalid input value for enum %s: %s", t.Element(), value.Excerpt(v.Str()))
		}
		return value.Int(position), nil
	}
}

// elementwise applies convert to a scalar of type t, or to each element if t is an array.
func elementwise(name string, t, result value.Type, convert conversion) *Func {
	result.Array = t.Array
	if t.Array {
		convert = convert.overArray()
	}
	return &Func{Name: name, Args: []value.Type{t}, Result: result, Strict: true, ByElement: t.Array, Eval: unary(convert)}
}
