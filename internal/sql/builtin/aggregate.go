package builtin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/value"
)

// aggregateBody starts a group, given the resolved overload and the call's order.
type aggregateBody struct {
	start   func(a *Aggregate, order []value.Order) Accumulator
	ordered bool
	depends dependence
}

// aggregate declares an aggregate that the order of its inputs cannot affect.
func (r *registry) aggregate(declaration string, start func() Accumulator) {
	r.aggregates.add(declaration, aggregateBody{start: func(*Aggregate, []value.Order) Accumulator { return start() }})
}

// LookupAggregate is Function for an aggregate. count(*) has no arguments.
func LookupAggregate(name string, args []value.Type) (*Aggregate, error) {
	m, err := builtins().aggregates.resolve(name, args)
	if err != nil {
		return nil, err
	}
	a := &Aggregate{Name: name, Args: m.args, Result: m.results[0], Ordered: m.body.ordered, body: m.body, style: value.Plain}
	a.New, a.Infallible = a.start, a.takesAnyInputs()
	return a, checkOperands(name, m.args)
}

// takesAnyInputs lists the aggregates that raise no error of their own.
func (a *Aggregate) takesAnyInputs() bool {
	switch a.Name {
	case "count", "min", "max", "any_value", "bool_and", "bool_or", "every", "bit_and", "bit_or", "bit_xor", "string_agg", "json_agg":
		return true
	case "sum", "avg":
		return a.Args[0].Kind() == value.KindInt
	case "array_agg":
		return !a.Args[0].Array
	case "jsonb_agg": // Not every json value is one of jsonb.
		return a.Args[0].Base != value.BaseJSON && a.Args[0].Base != value.BaseRecord && !a.Args[0].Composite
	default:
		return false
	}
}

func (a *Aggregate) start(distinct bool, order []value.Order) Accumulator {
	if distinct {
		return &distinctInputs{inner: a.body.start(a, order), width: len(a.Args), forms: map[string][]form{}}
	}
	return a.body.start(a, order)
}

// Keyed gives min or max in the order of a function from SortKey. Any other aggregate, and any
// with a nil key, comes back as it is.
func (a *Aggregate) Keyed(key *Func) *Aggregate {
	if key == nil || a.Name != "min" && a.Name != "max" {
		return a
	}
	keyed := *a
	keyed.Name += " by " + key.Name
	keyed.New = func(bool, []value.Order) Accumulator { return &extreme{greatest: a.Name == "max", key: key} }
	return &keyed
}

func defineAggregates(r *registry) {
	r.aggregate("count() int8", func() Accumulator { return new(rowCount) })
	r.aggregate("count(any) int8", func() Accumulator { return new(valueCount) })
	r.aggregate("bool_or(bool) bool", func() Accumulator { return &boolCount{deciding: true} })
	r.aggregate("bool_and(bool) bool", func() Accumulator { return new(boolCount) })
	r.aggregate("every(bool) bool", func() Accumulator { return new(boolCount) })
	for t := range strings.FieldsSeq("int2 int4 int8 float4 float8 numeric text bpchar citext bytea date time timestamp timestamptz interval inet element[] anyenum record") {
		r.aggregate(fmt.Sprintf("min(%s) %[1]s", t), func() Accumulator { return new(extreme) })
		r.aggregate(fmt.Sprintf("max(%s) %[1]s", t), func() Accumulator { return &extreme{greatest: true} })
	}
	r.aggregate("any_value(element) element", func() Accumulator { return new(extreme) })
	for _, t := range []string{"int2", "int4", "int8"} {
		r.aggregate(fmt.Sprintf("bit_or(%s) %[1]s", t), func() Accumulator { return &bitCount{keep: func(set, _ int64) bool { return set > 0 }} })
		r.aggregate(fmt.Sprintf("bit_and(%s) %[1]s", t), func() Accumulator { return &bitCount{keep: func(set, all int64) bool { return set == all }} })
		r.aggregate(fmt.Sprintf("bit_xor(%s) %[1]s", t), func() Accumulator { return &bitCount{keep: func(set, _ int64) bool { return set%2 == 1 }} })
	}
}

type rowCount int64

func (c *rowCount) Add([]value.Value)            { *c++ }
func (c *rowCount) Remove([]value.Value)         { *c-- }
func (c *rowCount) Result() (value.Value, error) { return value.Int(int64(*c)), nil }

type valueCount struct{ rowCount }

func (c *valueCount) Add(input []value.Value) {
	if !input[0].IsNull() {
		c.rowCount++
	}
}

func (c *valueCount) Remove(input []value.Value) {
	if !input[0].IsNull() {
		c.rowCount--
	}
}

// boolCount gives the deciding value if any input has it.
type boolCount struct {
	deciding     bool
	all, decided int64
}

func (c *boolCount) Add(input []value.Value)    { c.change(input[0], 1) }
func (c *boolCount) Remove(input []value.Value) { c.change(input[0], -1) }

func (c *boolCount) change(v value.Value, times int64) {
	if v.IsNull() {
		return
	}
	c.all += times
	if v.IsTrue() == c.deciding {
		c.decided += times
	}
}

func (c *boolCount) Result() (value.Value, error) {
	if c.all == 0 {
		return value.Null, nil
	}
	return value.Bool((c.decided > 0) == c.deciding), nil
}

// bitCount counts the inputs that have each bit.
type bitCount struct {
	keep func(set, all int64) bool
	all  int64
	set  [64]int64
}

func (c *bitCount) Add(input []value.Value)    { c.change(input[0], 1) }
func (c *bitCount) Remove(input []value.Value) { c.change(input[0], -1) }

func (c *bitCount) change(v value.Value, times int64) {
	if v.IsNull() {
		return
	}
	c.all += times
	for i := range c.set {
		c.set[i] += times * (v.Int() >> i & 1)
	}
}

func (c *bitCount) Result() (value.Value, error) {
	if c.all == 0 {
		return value.Null, nil
	}
	var n int64
	for i, set := range c.set {
		if c.keep(set, c.all) {
			n |= 1 << i
		}
	}
	return value.Int(n), nil
}

// distinctInputs passes on one of each set of equal inputs. Where they differ in form, as 1.0 and
// 1.00 do, it is the one with the least encoding, so that history does not show.
type distinctInputs struct {
	inner Accumulator
	width int
	forms map[string][]form // sorted
}

type form struct {
	row   value.Row
	count int
}

func (d *distinctInputs) Add(input []value.Value)      { d.change(input, 1) }
func (d *distinctInputs) Remove(input []value.Value)   { d.change(input, -1) }
func (d *distinctInputs) Result() (value.Value, error) { return d.inner.Result() }

func (d *distinctInputs) change(input []value.Value, times int) {
	var keyScratch, rowScratch [128]byte
	key := keyScratch[:0]
	for _, v := range input[:d.width] {
		key = value.AppendKey(key, v)
	}
	row, forms := value.AppendRow(rowScratch[:0], input), d.forms[string(key)]
	i := 0
	for i < len(forms) && string(forms[i].row) < string(row) {
		i++
	}
	if i < len(forms) && string(forms[i].row) == string(row) {
		if forms[i].count += times; forms[i].count > 0 {
			return
		}
	}
	if i == 0 && len(forms) > 0 {
		d.inner.Remove(forms[0].row.AppendValues(nil))
	}
	if times > 0 {
		forms = slices.Insert(forms, i, form{value.Row(row), 1})
	} else {
		forms = slices.Delete(forms, i, i+1)
	}
	if len(forms) == 0 {
		delete(d.forms, string(key))
		return
	}
	d.forms[string(key)] = forms
	if i == 0 {
		d.inner.Add(forms[0].row.AppendValues(nil))
	}
}
