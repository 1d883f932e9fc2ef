package catalog

import (
	"slices"
	"strconv"
	"strings"
)

// Extensions bring overloads of everyday names, such as = and max. Only a call whose arguments may fit depends on
// one. For such a call, planning records the operator's Key, or the base types that the function takes. So a
// doubt that has those need not have the name of an overload that is new.

const citext = "citext"

// HasCIText reports whether a schema has the type citext.
func (c *Catalog) HasCIText(schema string) bool {
	c.consult(citext)
	return schema == c.CITextSchema || c.Release == 0
}

// Key stands for one operator in a doubt.
func (op *Operator) Key() string { return op.Name + " " + strconv.FormatUint(uint64(op.ID), 10) }

// Consider records that an operator may be chosen. It gives its function, or nil if that body is not described.
func (c *Catalog) Consider(op *Operator) *Function {
	c.consult(op.Key())
	return c.Function(op.Calls)
}

// IsBase reports whether t is a base type, and is the one that package resolve gives this name.
func (t *Type) IsBase(typ string) bool {
	if t.Kind != "b" {
		return false
	} else if t.Schema == BuiltIn || t.Name == citext {
		return typ == t.Name
	}
	schema, found := strings.CutSuffix(typ, t.Name)
	return found && schema == t.Schema+"."
}

// MayTake is false if a routine has a parameter of a base type among Types that its argument cannot be converted to.
// gives has the argument's type for each parameter, without domains, or is empty there if any type may come.
func (c *Catalog) MayTake(takes, gives []string) bool {
	var bases []string
	for i, typ := range takes {
		base := find(c.Types, func(t *Type) bool { return t.IsBase(typ) })
		if base == nil {
			continue
		}
		converts := func(cast *Cast) bool { return cast.Target == typ && cast.Context == "i" }
		if gives[i] != "" && gives[i] != typ && !slices.ContainsFunc(c.CastsFrom(gives[i]), converts) {
			return false
		}
		bases = append(bases, base.Name)
	}
	for _, name := range bases {
		c.consult(name)
	}
	return true
}
