// Package resolve holds PostgreSQL's rules for choosing among functions and operators of one name,
// and for finding a common type. It also lists all that each release has built in, whether or not
// Fanlight implements it. It only chooses, and computes nothing.
package resolve

import "strings"

// Type names a type: "schema.name", or the name alone for citext and for the types of pg_catalog.
// An array has "[]" after its element's name. Unlike a value.Type, it tells a domain from its base.
type Type string

// The types that the rules mention.
const (
	Unknown Type = "unknown"
	Text    Type = "text"
	Record  Type = "record"
	Any     Type = "any"
)

// Array is the type of arrays of t.
func (t Type) Array() Type { return t + "[]" }

// Element is the type of an array's elements, or else t.
func (t Type) Element() (element Type, isArray bool) {
	name, isArray := strings.CutSuffix(string(t), "[]")
	return Type(name), isArray
}

// Kind is pg_type.typtype.
type Kind byte

// The kinds that the rules tell apart.
const (
	Plain      Kind = 'b'
	Composite  Kind = 'c'
	Domain     Kind = 'd'
	Enum       Kind = 'e'
	Multirange Kind = 'm'
	Pseudo     Kind = 'p'
	Range      Kind = 'r'
)

// Category is pg_type.typcategory.
type Category byte

const (
	arrays  Category = 'A'
	pseudo  Category = 'P'
	strs    Category = 'S'
	ownType Category = 'U'
)

// Info is what the rules need to know of a type.
type Info struct {
	Kind      Kind
	Category  Category
	Preferred bool
	// Over is the type under a domain, the subtype of a range, or the range of a multirange.
	Over Type
}

// Context says where a cast stands. Each allows the casts of those before it.
type Context int

// The contexts.
const (
	Implicit Context = iota
	Assignment
	Explicit
)

// Method is how a cast converts: pg_cast.castmethod, or element by element.
type Method byte

// The methods.
const (
	Relabel     Method = 'b'
	ByFunction  Method = 'f'
	ThroughText Method = 'i'
	ByElement   Method = 'a'
)

// Cast is a way from one type to another.
type Cast struct {
	Context Context
	Method  Method
	// Function is the name of its function, if that is built in.
	Function string
	// Own marks a cast that the application or an extension defined.
	Own bool
}

// Database describes what one database adds to its release.
type Database interface {
	// Type describes a type other than an array.
	Type(t Type) (Info, bool)
	Cast(from, to Type) (Cast, bool)
	// Replaces reports whether a built-in cast has been edited or deleted. Cast then has what is in its place.
	Replaces(from, to Type) bool
	// Inherits reports whether one row type is that of a table that descends from the other's.
	Inherits(child, parent Type) bool
}

// Rules applies the rules in one database.
type Rules struct {
	*Release
	Database Database
}

// Info describes a type. A domain has the category of its base, and is never preferred.
func (r Rules) Info(t Type) Info {
	if t == Record+"[]" {
		return Info{Kind: Pseudo, Category: pseudo}
	} else if _, isArray := t.Element(); isArray {
		return Info{Kind: Plain, Category: arrays}
	}
	info, found := r.types[t]
	if !found {
		if info, found = r.Database.Type(t); !found {
			return Info{Kind: Plain, Category: ownType}
		}
	}
	if info.Kind == Domain {
		info.Category = r.Info(info.Over).Category
	}
	return info
}

// Base is the type under any domains.
func (r Rules) Base(t Type) Type {
	if info := r.Info(t); info.Kind == Domain {
		return r.Base(info.Over)
	}
	return t
}

// Path finds the cast that PostgreSQL would apply in a context, apart from domains' constraints.
func (r Rules) Path(from, to Type, context Context) (Cast, bool) {
	if from, to = r.Base(from), r.Base(to); from == to {
		return Cast{Method: Relabel}, true
	}
	cast, listed := r.casts[[2]Type{from, to}]
	if !listed {
		cast, listed = r.Database.Cast(from, to)
	} else if original := cast; r.Database.Replaces(from, to) {
		cast, listed = r.Database.Cast(from, to)
		cast.Own = cast.Method != original.Method || cast.Function != original.Function
	}
	if listed {
		return cast, cast.Context <= context
	}
	source, fromArray := from.Element()
	if target, toArray := to.Element(); fromArray && toArray {
		if each, found := r.Path(source, target, context); found {
			return Cast{Context: each.Context, Method: ByElement}, true
		}
	}
	if context >= Assignment && r.Info(to).Category == strs {
		return Cast{Context: Assignment, Method: ThroughText}, true
	}
	return Cast{Context: Explicit, Method: ThroughText}, context == Explicit && r.Info(from).Category == strs
}

// IsString reports whether a type is of the category of strings.
func (r Rules) IsString(t Type) bool { return r.Info(t).Category == strs }

func (r Rules) isRow(t Type) bool { return r.Info(r.Base(t)).Kind == Composite }

// Converts reports whether a value may be cast, in a context, to a type that is not polymorphic.
func (r Rules) Converts(from, to Type, context Context) bool {
	if from == to || to == Any || from == Unknown {
		return true
	}
	if _, found := r.Path(from, to, context); found {
		return true
	}
	switch element, isArray := from.Element(); {
	case from == Record:
		return r.isRow(to)
	case to == Record:
		return r.isRow(from)
	case to == Record+"[]":
		return isArray && r.isRow(element)
	default:
		return r.isRow(from) && r.isRow(to) && r.Database.Inherits(r.Base(from), to)
	}
}

// CallsCast reports whether a call such as t(x), which no function matches exactly, is a cast to t.
func (r Rules) CallsCast(from, to Type) bool {
	cast, found := r.Path(from, to, Explicit)
	row := from == Record || r.isRow(from)
	return found && (cast.Method == Relabel || cast.Method == ThroughText && (!row || r.Info(to).Category != strs))
}

// Common is the type of a CASE, COALESCE or UNION with these inputs, which may yet fail to convert
// to it. If two are of different categories, it gives those two instead.
func (r Rules) Common(inputs []Type) (common, clashing Type) {
	common, same := Unknown, true
	for _, t := range inputs {
		same = same && t == inputs[0]
		switch t = r.Base(t); {
		case t == Unknown || t == common:
		case common == Unknown:
			common = t
		case r.Info(t).Category != r.Info(common).Category:
			return common, t
		case !r.Info(common).Preferred && r.Converts(common, t, Implicit) && !r.Converts(t, common, Implicit):
			common = t
		}
	}
	switch {
	case common == Unknown:
		return Text, ""
	case same:
		return inputs[0], ""
	default:
		return common, ""
	}
}
