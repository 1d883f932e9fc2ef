package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// A value of an opaque type is held as the text that its output function gave. This file has what
// is known of such texts.

// The types whose values name a part of text search. They are held as they were written.
var (
	RegConfig     = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.regconfig", Naming: true}
	RegDictionary = value.Type{Base: value.BaseOpaque, Name: "pg_catalog.regdictionary", Naming: true}
)

// operandTypes has the opaque types that some function takes.
var operandTypes = map[resolve.Type]value.Type{
	"bit": Bit, "varbit": VarBit, "inet": inet, "cidr": cidr, "timetz": zonedTime,
	"point": Point, "regconfig": RegConfig, "regdictionary": RegDictionary, "char": {Base: value.BaseOpaque, Name: "pg_catalog.char"},
}

// OperandType gives how to hold such a type. It is zero for any other.
func OperandType(name resolve.Type) value.Type { return operandTypes[name] }

// IsOperandType reports whether t is one of them, or an array of one.
func IsOperandType(t value.Type) bool {
	return t.Base == value.BaseOpaque && t.Element().Unmodified() == operandTypes[resolve.Type(strings.TrimPrefix(t.Name, "pg_catalog."))]
}

// opaqueText gives what turns the output of an opaque type into its cast to text. It is nil for
// the many types in which those are the same.
func opaqueText(t value.Type) conversion {
	if t.Array || t.Base != value.BaseOpaque || t.Name != "pg_catalog.inet" {
		return nil
	}
	// The output of a single address leaves out the mask, and its cast does not.
	return func(v value.Value) (value.Value, error) {
		switch inet := v.Str(); {
		case strings.Contains(inet, "/"):
			return v, nil
		case strings.Contains(inet, ":"):
			return value.Text(inet + "/128"), nil
		default:
			return value.Text(inet + "/32"), nil
		}
	}
}

// losesText reports whether a cast to text shows more than the type's output, which is all that the
// log has. The output of xml drops the declaration.
func losesText(t value.Type) bool { return t.Base == value.BaseOpaque && t.Name == "pg_catalog.xml" }

// equalAsText reports whether values of a type that is held as its text are equal just where their texts are.
func equalAsText(t value.Type) bool {
	return hasKnownOrder(t) || t.Base == value.BaseTSVector || t.Base == value.BaseOpaque && slices.Contains(unorderedTypes, t.Name)
}

// unorderedTypes have one text for each value, whose order is not the values'. A stored list of addresses is one such text.
var unorderedTypes = []string{"pg_catalog.money", "pg_catalog.oid", "pg_catalog._inet", "pg_catalog._cidr"}

// hasKnownOrder reports whether SortKey can also order them.
func hasKnownOrder(t value.Type) bool {
	switch t.Understood() {
	case value.LTreeType, value.MACAddrType, value.MACAddr8Type:
		return true
	}
	return IsBits(t) || t.Element() == inet || t.Element() == cidr || t.Element().Unmodified() == zonedTime
}

// isOutput reports whether a text is surely valid for an opaque type, and is its own output.
func isOutput(t value.Type, text string) bool {
	name, builtIn := strings.CutPrefix(t.Name, "pg_catalog.")
	switch {
	case t.Nondeterministic:
		return !t.Structured
	case !builtIn:
		return false
	case strings.HasPrefix(name, "_") || strings.HasSuffix(name, "multirange"):
		return text == "{}"
	case name == "bit" || name == "varbit":
		return strings.Trim(text, "01") == ""
	case name == "timetz":
		return printedZonedTime.MatchString(text)
	case strings.HasSuffix(name, "range"):
		return text == "empty" || text == "(,)"
	default:
		return name == "char" && len(text) == 1
	}
}

// OpaqueCheck gives a function that passes on a value of an opaque type, or an array of them, if
// that is already as PostgreSQL would write it. Fanlight cannot run the type's input function, but for an address's.
func OpaqueCheck(t value.Type) *Func {
	if t.Element() == RegConfig {
		return styledCheck("configuration", t, value.SearchConfigurations, func(s *value.Style, v value.Value) error {
			_, err := configurationNamed(s, v.Str())
			return err
		})
	}
	if IsAddress(t) {
		return elementwise("address", t, t.Element(), func(v value.Value) (value.Value, error) { return readAddress(t.Element(), v.Str()) })
	}
	return elementwise("output", t, t.Element(), func(v value.Value) (value.Value, error) {
		if !isOutput(t, v.Str()) {
			return value.Null, sqlerr.Unsupported("reading this text as a value of type %s", t.Element())
		}
		return v, nil
	})
}
