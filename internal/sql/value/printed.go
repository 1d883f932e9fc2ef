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

// A catalog document describes a type that is held as printed as an opaque one. Its rows are the same either
// way, so a table needs no new copy when a release learns such a type, and a release that lacks it still reads them.
type documentType Type

const builtInPrefix = "pg_catalog."

// MarshalJSON writes the type as a catalog document has it.
func (t Type) MarshalJSON() ([]byte, error) {
	if t.Base.HeldAsPrinted() && !t.Array {
		t = Type{Base: BaseOpaque, Name: builtInPrefix + string(t.Base)}
	}
	return json.Marshal(documentType(t))
}

// UnmarshalJSON reads what MarshalJSON writes.
func (t *Type) UnmarshalJSON(text []byte) error {
	err := json.Unmarshal(text, (*documentType)(t))
	name, builtIn := strings.CutPrefix(t.Name, builtInPrefix)
	if builtIn && Base(name).HeldAsPrinted() && *t == (Type{Base: BaseOpaque, Name: t.Name}) {
		*t = Of(Base(name))
	}
	return err
}
