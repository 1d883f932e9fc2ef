package bind

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// derivation says how an operand came by its collation.
type derivation uint8

const (
	// implicit is from a column or a type. Any other collation wins over the database's.
	implicit derivation = iota
	// explicit is from COLLATE, and wins over all others.
	explicit
	// conflicting is what two implicit collations give. That is an error only where one is needed.
	conflicting
	// lacking is a conflict as a subquery's column has it. It yields to any collation.
	lacking
)

// collationC is that of the type name.
var collationC = catalog.Collation{Provider: "libc", Locale: "C"}

var errNoCollation = sqlerr.New("42P22", "could not determine which collation to use: set one with COLLATE")

func (o operand) collatable() bool {
	return slices.Contains([]value.Base{value.BaseText, value.BaseVarchar, value.BaseChar, value.BaseName, value.BaseCIText, value.BaseUnknown}, o.typ.Base)
}

func (o operand) hasCollation() bool { return o.derivation == implicit || o.derivation == explicit }

// exported is o as it leaves a subquery.
func (o operand) exported() operand {
	o.listed = false
	if o.hasCollation() {
		o.derivation = implicit
	} else {
		o.collation, o.derivation = nil, lacking
	}
	return o
}

// inputCollation is an operand that has only the collation of some inputs together.
func inputCollation(inputs ...operand) operand {
	merged, found := operand{typ: textType}, false
	for _, in := range inputs {
		same := in.collation == merged.collation || in.collation != nil && merged.collation != nil && agree(*in.collation, *merged.collation)
		switch {
		case !in.collatable():
			continue
		case in.derivation == explicit && merged.derivation == explicit && !same:
			fail(collationMismatch, "collation mismatch between explicit collations")
		case !found || in.strength() > merged.strength():
			merged.collation, merged.derivation = in.collation, in.derivation
		case in.derivation == implicit && in.strength() == merged.strength() && !same:
			merged.collation, merged.derivation = nil, conflicting
		}
		found = true
	}
	return merged
}

func agree(a, b catalog.Collation) bool {
	covers := func(doubted, other catalog.Collation) bool {
		return doubted.OrBasic && (other == *catalog.PredefinedCollation("ucs_basic") || other == *catalog.PredefinedCollation("pg_c_utf8"))
	}
	return a == b || covers(a, b) || covers(b, a)
}

func (o operand) strength() int {
	if o.derivation == implicit && o.collation == nil {
		return 1
	}
	return [...]int{lacking: 0, implicit: 2, conflicting: 3, explicit: 4}[o.derivation]
}

// from gives a result the collation of its inputs.
func (o operand) from(inputs ...operand) operand {
	merged := inputCollation(append([]operand{o}, inputs...)...)
	o.collation, o.derivation = merged.collation, merged.derivation
	return o
}

func (b *Binder) collationOf(o operand) catalog.Collation {
	switch {
	case o.collation != nil:
		rules := *o.collation
		rules.ID = 0
		return rules
	case o.typ.Base == value.BaseName:
		return collationC
	default:
		return b.catalog.Collation
	}
}

// sortKey is the function that puts an operand's values in order, or nil if they are.
func (b *Binder) sortKey(o operand) *builtin.Func {
	switch b.requireOrder(o); {
	case !o.hasCollation():
		b.refuseConflictInCall(o)
		return withoutCollation(&builtin.Func{Name: "sort key", Args: []value.Type{o.typ}})
	case o.typ == recordType && o.shape != nil:
		return b.rowKey(o.shape)
	case o.typ == recordType.ArrayOf() && o.elements != nil:
		return arrayKey(b.rowKey(o.elements))
	default:
		rules := collation.Versioned(b.collationOf(o), b.catalog)
		key := logical.Must(builtin.SortKey(o.typ.Unmodified(), rules, b.labels(o.typ)))
		if err := collation.CheckLibrary(rules, b.catalog.Glibc); err != nil && key != nil && (o.collatable() || o.typ.Base == value.BaseJSONB) {
			logical.Fail(err)
		}
		return key
	}
}

// refuseConflictInCall refuses to sort or group by what may take the collation of a function's body,
// as it does if PostgreSQL expands the call, or that of its domain.
func (b *Binder) refuseConflictInCall(o operand) {
	refuseIf(b.conflictInCall && !o.hasCollation(), "sorting or grouping by a function's result, where its arguments differ in collation,")
}

// rowKey is the sort key of a row, each of whose fields has an order of its own.
func (b *Binder) rowKey(fields []*column) *builtin.Func {
	keys, name := make([]*builtin.Func, len(fields)), ""
	for i, field := range fields {
		if field.typ.Base == value.BaseJSON { // It has no order, and matters only between rows that tie before it.
			continue
		}
		if keys[i] = b.sortKey(field.operand); keys[i] != nil {
			name += fmt.Sprintf(" %d (%s %s)", i, keys[i].Name, field.typ)
		}
	}
	if name == "" {
		return nil
	}
	labels := make([]string, len(fields))
	return &builtin.Func{
		Name: "row key" + name, Args: []value.Type{recordType}, Result: recordType, Strict: true,
		Eval: func(args []value.Value) (_ value.Value, err error) {
			values := slices.Clone(args[0].Elements())
			for i, key := range keys {
				if key != nil && err == nil && i < len(values) && !values[i].IsNull() {
					values[i], err = key.Eval(values[i : i+1])
				}
			}
			return value.Record(labels, values), err
		},
	}
}

// comparedWith is o as one side of a comparison. Even equality needs a collation, except that of citext. So it fails if
// there is none, unless a side is NULL.
func (b *Binder) comparedWith(o operand, others ...operand) expr {
	for _, other := range others {
		alike := func(a, c *column) bool {
			return !a.collatable() || b.collationOf(a.operand) == b.collationOf(c.operand)
		}
		refuseIf(len(o.shape) == len(other.shape) && !slices.EqualFunc(o.shape, other.shape, alike), "comparing rows whose fields differ in collation")
	}
	all := append([]operand{o}, others...)
	needsOne := func(side operand) bool { return side.typ.Base != value.BaseCIText && side.typ != unknownType }
	if inputCollation(all...).hasCollation() || !slices.ContainsFunc(all, needsOne) {
		return o.expr
	}
	given := logical.Or(logical.Each(others, func(other operand) expr { return logical.NotNull(other.expr) })...)
	b.reuse(2, o.expr, given)
	return logical.If(logical.And(logical.NotNull(o.expr), given), logical.Raise(errNoCollation), o.expr)
}

// comparingText names the functions and operators that take a collation to compare text or to
// change its case. Those of regular expressions do too.
var comparingText = strings.Fields(`~~ !~~ ~~* !~~* ~ !~ ~* !~* ^@ @> <@ && lower upper initcap position strpos starts_with split_part
	replace string_to_array array_position array_positions array_remove array_replace`)

// underCollation gives f as it behaves under the collation of its arguments.
func (b *Binder) underCollation(f *builtin.Func, args []operand) *builtin.Func {
	input := inputCollation(args...)
	collated := logical.Must(builtin.Collate(f, collation.Versioned(b.collationOf(input), b.catalog)))
	if (f.Name == "~~" || f.Name == "!~~") && b.before(18) {
		return collated
	}
	if !input.hasCollation() && (collated != f || slices.Contains(comparingText, f.Name) || strings.HasPrefix(f.Name, "regexp_")) {
		return withoutCollation(f)
	}
	return collated
}

// withoutCollation is a function that needs a collation and has none. As in PostgreSQL, it fails
// only when it is given values.
func withoutCollation(f *builtin.Func) *builtin.Func {
	return &builtin.Func{
		Name: "no collation for " + f.Name, Args: f.Args, Result: f.Result, Strict: true,
		Eval: func([]value.Value) (value.Value, error) { return value.Null, errNoCollation },
	}
}
