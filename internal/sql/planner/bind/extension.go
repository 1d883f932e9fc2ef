package bind

import (
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// This file is for the extensions that bring a type of their own name, and that only PostgreSQL has.

func isExtensionType(name string) bool {
	return name == string(value.BaseLTree) || name == string(value.BaseHStore)
}

// implemented describes a function or an operator of one of them, or gives nil if Fanlight lacks it.
func (c *callee) implemented(calls string) *resolve.Routine {
	if !isExtensionType(c.origin) {
		return nil
	}
	if _, compares := comparisons[c.Name.Name]; compares && slices.Equal(c.Args, []resolve.Type{"ltree", "ltree"}) {
		return &resolve.Routine{Result: "bool", Calls: calls}
	}
	if result, found := builtin.Declared(c.Name.Name, c.Args); found {
		return &resolve.Routine{Result: result, Calls: calls}
	}
	return nil
}

// castsHStore reports whether a cast is that extension's own, to json or jsonb.
func (b *Binder) castsHStore(cast *catalog.Cast) bool {
	return cast != nil && cast.Calls.Name == "hstore_to_"+cast.Target && slices.ContainsFunc(b.catalog.SignaturesOf(cast.Calls.Schema, cast.Calls.Name),
		func(f *catalog.Signature) bool { return f.ID == cast.Calls.ID && f.Origin == "hstore" && !f.Restricted })
}

// checkMoney refuses to read an amount where the locale may give it other than two decimals.
func (b *Binder) checkMoney(from, to value.Type) {
	if from.Element() == builtin.Money && to.Base == value.BaseNumeric {
		if s := b.style(value.MoneyLocale); s.Unknown != 0 || s.Foreign != 0 {
			refuse("a cast from money, under this lc_monetary,")
		}
	}
}
