package value

import (
	"cmp"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

type baseInfo struct {
	kind          Kind
	oid, arrayOID uint32
	display       string
}

// Types without a fixed OID, or whose binary form is not implemented, are described to clients as text.
const textOID, textArrayOID = 25, 1009

var bases = map[Base]baseInfo{
	BaseUnknown:      {KindText, 705, 0, "unknown"},
	BaseBool:         {KindBool, 16, 1000, "boolean"},
	BaseInt2:         {KindInt, 21, 1005, "smallint"},
	BaseInt4:         {KindInt, 23, 1007, "integer"},
	BaseInt8:         {KindInt, 20, 1016, "bigint"},
	BaseFloat4:       {KindFloat4, 700, 1021, "real"},
	BaseFloat8:       {KindFloat8, 701, 1022, "double precision"},
	BaseNumeric:      {KindNumeric, 1700, 1231, "numeric"},
	BaseText:         {KindText, textOID, textArrayOID, "text"},
	BaseVarchar:      {KindText, 1043, 1015, "character varying"},
	BaseChar:         {KindChar, 1042, 1014, "character"},
	BaseName:         {KindText, 19, 1003, "name"},
	BaseCIText:       {KindCIText, 0, 0, "citext"},
	BaseBytea:        {KindBytes, 17, 1001, "bytea"},
	BaseUUID:         {KindUUID, 2950, 2951, "uuid"},
	BaseDate:         {KindDate, 1082, 1182, "date"},
	BaseTime:         {KindTime, 1083, 1183, "time without time zone"},
	BaseTimestamp:    {KindTimestamp, 1114, 1115, "timestamp without time zone"},
	BaseTimestampTZ:  {KindTimestampTZ, 1184, 1185, "timestamp with time zone"},
	BaseInterval:     {KindInterval, 1186, 1187, "interval"},
	BaseJSON:         {KindJSON, 114, 199, "json"},
	BaseJSONB:        {KindJSONB, 3802, 3807, "jsonb"},
	BaseRecord:       {KindRecord, 2249, 2287, "record"},
	BaseJSONPath:     {KindText, 0, 0, "jsonpath"},
	BaseTSVector:     {KindText, 0, 0, "tsvector"},
	BaseTSQuery:      {KindText, 0, 0, "tsquery"},
	"int4range":      {KindRange, 0, 0, "int4range"},
	"int8range":      {KindRange, 0, 0, "int8range"},
	"numrange":       {KindRange, 0, 0, "numrange"},
	"daterange":      {KindRange, 0, 0, "daterange"},
	"tsrange":        {KindRange, 0, 0, "tsrange"},
	"tstzrange":      {KindRange, 0, 0, "tstzrange"},
	"int4multirange": {KindMultirange, 0, 0, "int4multirange"},
	"int8multirange": {KindMultirange, 0, 0, "int8multirange"},
	"datemultirange": {KindMultirange, 0, 0, "datemultirange"},
	"tsmultirange":   {KindMultirange, 0, 0, "tsmultirange"},
	"tstzmultirange": {KindMultirange, 0, 0, "tstzmultirange"},
	BaseEnum:         {KindText, 0, 0, ""},
	BaseOpaque:       {KindText, 0, 0, ""},
}

var aliases = map[string]Base{
	"int": BaseInt4, "decimal": BaseNumeric, "float": BaseFloat8,
}

// Of is the scalar type without a modifier.
func Of(base Base) Type { return Type{Base: base} }

// Known reports whether b is one of the scalar types that have a name of their own.
func (b Base) Known() bool { return bases[b].display != "" }

// Element is the type of an array's elements.
func (t Type) Element() Type { t.Array = false; return t }

// ArrayOf is the type of arrays of t.
func (t Type) ArrayOf() Type { t.Array = true; return t }

// Unmodified is t without its modifier.
func (t Type) Unmodified() Type { t.Mod = 0; return t }

// Kind is the kind of the type's values other than NULL.
func (t Type) Kind() Kind {
	if t.Array {
		return KindArray
	}
	return bases[t.Base].kind
}

// OID is the type's OID in PostgreSQL, or that of text if it has no fixed one.
func (t Type) OID() uint32 {
	info := bases[t.Base]
	if info.oid == 0 {
		info = bases[BaseText]
	}
	if t.Array {
		return info.arrayOID
	}
	return info.oid
}

// TypeOfOID finds the built-in type that has an OID. A typmod of -1 is none.
func TypeOfOID(oid uint32, typmod int32) (Type, bool) {
	for base, info := range bases {
		if oid != 0 && (info.oid == oid || info.arrayOID == oid) {
			return Type{Base: base, Array: info.arrayOID == oid, Mod: max(typmod+1, 0)}, true
		}
	}
	return Type{}, false
}

// String is the type's name in SQL, without its modifier, as PostgreSQL's messages give it.
func (t Type) String() string {
	name := bases[t.Base].display
	if name == "" || t.Base == BaseRecord && t.Name != "" {
		name = strings.TrimPrefix(t.Name, "public.")
	}
	if t.Array {
		return name + "[]"
	}
	return name
}

// opaqueNames has the opaque types of pg_catalog whose names in SQL are not their internal ones.
var opaqueNames = map[string]string{"timetz": "time with time zone", "varbit": "bit varying", "char": `"char"`}

// ColumnName is the type's name as clients get it. That leaves out a collation and the schema pg_catalog,
// and ends in [] for every array.
func (t Type) ColumnName() string {
	if t.Nondeterministic {
		name, _, _ := strings.Cut(t.String(), " COLLATE ")
		return name
	}
	if t.Base == BaseOpaque {
		// An array of an opaque type may be opaque itself, under its own name.
		if schema, element, found := strings.Cut(t.Name, "._"); found && t.Structured && !t.Composite {
			t.Name, t.Array = schema+"."+element, true
		}
		if name, builtIn := strings.CutPrefix(t.Name, "pg_catalog."); builtIn {
			t.Name = cmp.Or(opaqueNames[name], name)
		}
	}
	return t.String()
}

// LookupType finds a built-in type by its unqualified internal name or its name in SQL. The
// modifiers are as PostgreSQL's parser gives them: an interval has a field mask, then a precision.
func LookupType(name string, mods []int32) (Type, error) {
	if element, isArray := strings.CutPrefix(name, "_"); isArray && !strings.HasPrefix(element, "_") {
		t, err := LookupType(element, mods)
		return t.ArrayOf(), err
	}
	base, found := aliases[name]
	for candidate, info := range bases {
		if info.display != "" && (string(candidate) == name || info.display == name) {
			base, found = candidate, true
		}
	}
	if !found {
		return Type{}, sqlerr.New(sqlerr.UndefinedObject, "type %q does not exist or is not supported", name)
	}
	if len(mods) == 0 {
		return Of(base), nil
	}
	typmod, err := encodeModifier(base, mods)
	return Type{Base: base, Mod: typmod + 1}, err
}
