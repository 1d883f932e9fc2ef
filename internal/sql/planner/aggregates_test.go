package planner_test

import (
	"strings"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/planner/logical"
	"github.com/fanlight/fanlight/internal/sql/resolve"
)

// withOwnAggregates makes up for the stand-in, which has no CREATE AGGREGATE. In the catalog that it gives, array_agg(ALL text)
// and max(ALL int) in a view or a function are the application's own, and call its functions gather_step and share_step.
func withOwnAggregates(cat *catalog.Catalog) *catalog.Catalog {
	cat = new(*cat)
	rename := strings.NewReplacer("array_agg(ALL ", "public.gather(", "max(ALL ", "public.share(").Replace
	cat.Views = logical.Each(cat.Views, func(v *catalog.View) *catalog.View { v = new(*v); v.Query = rename(v.Query); return v })
	cat.Functions = logical.Each(cat.Functions, func(f *catalog.Function) *catalog.Function { f = new(*f); f.Body = rename(f.Body); return f })
	define := func(name, argument, state string) *catalog.Signature {
		how := &catalog.Aggregate{Step: catalog.Reference{Schema: "public", Name: name + "_step"}, State: state}
		return &catalog.Signature{Object: catalog.Object{Schema: "public", Name: name}, Kind: resolve.Aggregate, Args: []string{argument}, Aggregate: how}
	}
	cat.Signatures = []*catalog.Signature{define("gather", "text", "text[]"), define("share", "int4", "int4")}
	return cat
}
