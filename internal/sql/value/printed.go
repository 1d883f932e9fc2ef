package value

import (
	"encoding/json"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value/lexeme"
)

// HeldAsPrinted reports whether b is a known type whose values are held as their output, as opaque ones are.
func (b Base) HeldAsPrinted() bool { return b == BaseJSONPath || b == BaseTSVector || b == BaseTSQuery }

// TSQuery makes a tsquery, unless there is an error.
func TSQuery(q *lexeme.Query, err error) (Value, error) {
	if err != nil {
		return Null, err
	}
	printed, err := q.Text()
	return Text(printed), err
}

// ReadAtUse reports whether tables hold the text of such a value, which a plan reads with ParseStored.
func (t Type) ReadAtUse() bool {
	return BoundsOf(t.Base) != "" || t.Array && (t.Understood() == LTreeType || t.Understood() == LQueryType)
}

// A catalog document describes as opaque each type whose text tables hold. Its rows are the same either
// way, so a table needs no new copy when a release learns such a type, and a release that lacks it still reads them.
type documentType Type

const builtInPrefix = "pg_catalog."

// described is the type as a catalog document has it.
func (t Type) described() Type {
	switch {
	case t.ReadAtUse() && t.Base == BaseOpaque:
		return Type{Base: BaseOpaque, Name: strings.TrimSuffix(t.Name, t.Understood()) + "_" + t.Understood(), Structured: true}
	case t.ReadAtUse() && t.Array:
		return Type{Base: BaseOpaque, Name: builtInPrefix + "_" + string(t.Base), Structured: true}
	case t.ReadAtUse(), t.Base.HeldAsPrinted() && !t.Array:
		return Type{Base: BaseOpaque, Name: builtInPrefix + string(t.Base)}
	default:
		return t
	}
}

// MarshalJSON writes the type as a catalog document has it.
func (t Type) MarshalJSON() ([]byte, error) { return json.Marshal(documentType(t.described())) }

// UnmarshalJSON reads what MarshalJSON writes.
func (t *Type) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*documentType)(t))
	element, isArray := strings.CutPrefix(strings.TrimPrefix(t.Name, builtInPrefix), "_")
	for _, known := range []Type{{Base: Base(element), Array: isArray}, {Base: BaseOpaque, Name: strings.Replace(t.Name, "._", ".", 1), Array: true}} {
		if known.described() == *t {
			*t = known
		}
	}
	return err
}
