package value

// Base is a scalar type, under PostgreSQL's internal name for it.
type Base string

// The scalar types, apart from RangeTypes and MultirangeTypes.
const (
	BaseUnknown     Base = "unknown" // a literal or parameter whose type is not yet inferred
	BaseBool        Base = "bool"
	BaseInt2        Base = "int2"
	BaseInt4        Base = "int4"
	BaseInt8        Base = "int8"
	BaseFloat4      Base = "float4"
	BaseFloat8      Base = "float8"
	BaseNumeric     Base = "numeric"
	BaseText        Base = "text"
	BaseVarchar     Base = "varchar"
	BaseChar        Base = "bpchar"
	BaseName        Base = "name"
	BaseCIText      Base = "citext"
	BaseBytea       Base = "bytea"
	BaseUUID        Base = "uuid"
	BaseDate        Base = "date"
	BaseTime        Base = "time"
	BaseTimestamp   Base = "timestamp"
	BaseTimestampTZ Base = "timestamptz"
	BaseInterval    Base = "interval"
	BaseJSON        Base = "json"
	BaseJSONB       Base = "jsonb"
	BaseJSONPath    Base = "jsonpath"
	BaseTSVector    Base = "tsvector"
	BaseTSQuery     Base = "tsquery"
	BaseRecord      Base = "record"
	BaseEnum        Base = "enum"   // held as its label
	BaseOpaque      Base = "opaque" // any other type: it is held as its text, and a few are Understood
)

// Type is the static type of a column or an expression. A domain appears as its base type.
type Type struct {
	Base  Base `json:"base"`
	Array bool `json:"array,omitempty"`
	// These mark an opaque type for which its text is not enough: to test a Composite for NULL, to
	// make JSON of a Structured one, or to compare even a copy of Nondeterministic text.
	Composite        bool `json:"composite,omitempty"`
	Structured       bool `json:"structured,omitempty"`
	Nondeterministic bool `json:"nondeterministic,omitempty"`
	// Naming marks an opaque type, such as regclass, whose text holds the present names of objects. That
	// changes without a trace in the log, and differs by search path.
	Naming bool `json:"naming,omitempty"`
	// Mod is PostgreSQL's type modifier plus one, so that zero means none.
	Mod int32 `json:"mod,omitempty"`
	// Name is the qualified name of an enum or an opaque type. In a result, a row of a table has one too.
	Name string `json:"name,omitempty"`
}
