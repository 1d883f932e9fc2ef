// Package builtin holds PostgreSQL's operators, casts, functions and aggregates, and picks among
// their overloads as PostgreSQL does.
package builtin

import (
	"github.com/fanlight/fanlight/internal/sql/builtin/collation"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Func is one overload of an operator, cast or function, with its polymorphic types resolved.
type Func struct {
	// Name, Args and Result identify the overload: equal ones compute the same thing.
	Name   string
	Args   []value.Type
	Result value.Type
	// Strict functions return NULL for any NULL argument, and Eval never sees one.
	Strict bool
	// Infallible functions never return an error, so they may see rows that a policy hides.
	Infallible bool
	// Volatile functions may return another result for the same arguments.
	Volatile bool
	// ByElement functions take one array, and convert each element by itself.
	ByElement bool
	// Eval must not keep or change args.
	Eval func(args []value.Value) (value.Value, error)
	// Style is set if In made the function compute something else.
	Style *value.Style

	// localized gives the Eval for a collation's rules on letters, if they matter.
	localized func(collation.Letters) evalFunc
	matches   bool // whether they are those for a regular expression
	// restyle gives the Eval for a style, if depends says that settings matter.
	restyle func(*value.Style) evalFunc
	depends dependence
	prints  bool
	// searchesByDefault is set if default_text_search_config matters.
	searchesByDefault bool
	digits            digits
}

// SetFunc is one overload of a function that returns rows, such as generate_series or unnest.
type SetFunc struct {
	Name    string
	Args    []value.Type
	Columns []string
	Results []value.Type
	// Infallible is set if nothing but a limit can end it.
	Infallible bool
	// Eval calls yield with each row's values, which are valid during the call, until it fails.
	Eval func(args []value.Value, yield func([]value.Value) error) error

	localized func(collation.Letters) rowsFunc
	styled    func(*value.Style) rowsFunc
	depends   dependence
}

// Aggregate is one overload of an aggregate function.
type Aggregate struct {
	Name   string
	Args   []value.Type
	Result value.Type
	// Ordered aggregates show the order of their inputs. They sort by the arguments where the
	// order that New is given leaves a choice.
	Ordered bool
	// Infallible is set if nothing but a limit can end it.
	Infallible bool
	// New starts a group. With an order, each input is the arguments followed by the further
	// values that the order's columns point to.
	New func(distinct bool, order []value.Order) Accumulator

	// slide, if set, starts an accumulator whose inputs come and go in their order.
	slide func() Accumulator
	body  aggregateBody
	style *value.Style
}

// Accumulator is an aggregate over a multiset of inputs. Its result depends only on that multiset,
// never on the order of the calls, so every node and the plain executor agree.
type Accumulator interface {
	// Add counts one input. It must not keep the slice.
	Add(input []value.Value)
	// Remove takes back one input that was added.
	Remove(input []value.Value)
	Result() (value.Value, error)
}
