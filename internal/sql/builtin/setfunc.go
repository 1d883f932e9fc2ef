package builtin

import (
	"fmt"
	"slices"

	"github.com/fanlight/fanlight/internal/sql/builtin/numeric"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type (
	yieldFunc = func([]value.Value) error
	rowsFunc  = func(args []value.Value, yield yieldFunc) error
)

// rows declares a function that returns rows, and none for a NULL argument. A single column has
// the function's name unless another is given.
func (r *registry) rows(declaration string, eval rowsFunc, columns ...string) {
	if columns == nil {
		columns = []string{parseSignature(declaration).name}
	}
	r.setFuncs.add(declaration, SetFunc{Columns: columns, Eval: strictRows(eval)})
}

func strictRows(eval rowsFunc) rowsFunc {
	return func(args []value.Value, yield yieldFunc) error {
		if slices.Contains(args, value.Null) {
			return nil
		}
		return eval(args, yield)
	}
}

func defineSetFuncs(r *registry) {
	for _, t := range []string{"int4", "int8"} {
		r.rows(fmt.Sprintf("generate_series(%s, %[1]s) %[1]s", t), integerSeries)
		r.rows(fmt.Sprintf("generate_series(%s, %[1]s, %[1]s) %[1]s", t), integerSeries)
	}
	r.rows("generate_series(numeric, numeric) numeric", numericSeries)
	r.rows("generate_series(numeric, numeric, numeric) numeric", numericSeries)
	for _, t := range timestampTypes {
		r.setFuncs.add(fmt.Sprintf("generate_series(%s, %[1]s, interval) %[1]s", t),
			SetFunc{Columns: []string{"generate_series"}, Eval: timeSeries(value.Plain), styled: timeSeries, depends: inZone})
	}
	elements := strictRows(func(a []value.Value, yield yieldFunc) error { return unnest(a[0], yield) })
	r.setFuncs.add("unnest(element[]) element", SetFunc{Columns: []string{"unnest"}, Infallible: true, Eval: elements})
	r.rows("generate_subscripts(element[], int4) int4", subscripts)
	r.rows("generate_subscripts(element[], int4, bool) int4", subscripts)
	for _, more := range []string{"", ", text"} {
		r.setFuncs.add("string_to_table(text, text"+more+") text", SetFunc{Columns: []string{"string_to_table"}, Eval: unnested(splitToArray)})
	}
	for _, t := range jsonTypes {
		for suffix, result := range map[string]value.Base{"": t, "_text": value.BaseText} {
			r.rows(fmt.Sprintf("%s_array_elements%s(%[1]s) %[3]s", t, suffix, result), jsonRows(value.JSONArray, result, 1, 2), "value")
			r.rows(fmt.Sprintf("%s_each%s(%[1]s) text, %[3]s", t, suffix, result), jsonRows(value.JSONObject, result, 0, 2), "key", "value")
		}
		r.rows(fmt.Sprintf("%s_object_keys(%[1]s) text", t), jsonRows(value.JSONObject, t, 0, 1))
	}
}

func subscripts(args []value.Value, yield yieldFunc) error {
	dimensions, n := args[0].Dimensions(), int(args[1].Int())
	if n < 1 || n > len(dimensions) {
		return nil
	}
	d := dimensions[n-1]
	lower, upper := integer(d.Lower), integer(d.Lower+d.Length-1)
	if optional(args, 2, value.False).IsTrue() {
		return integerSeries([]value.Value{upper, lower, integer(-1)}, yield)
	}
	return integerSeries([]value.Value{lower, upper}, yield)
}

func integerSeries(args []value.Value, yield yieldFunc) error {
	return series(args[0], args[1], optional(args, 2, value.Int(1)), value.Int(0), func(v, step value.Value) (value.Value, error) {
		if next, exact := numeric.AddInts(v.Int(), step.Int()); exact {
			return value.Int(next), nil
		}
		return value.Null, nil
	}, yield)
}

func timeSeries(s *value.Style) rowsFunc {
	add := func(v, step value.Value) (value.Value, error) { return addToTimestamp(s.Zone, v, step) }
	return func(a []value.Value, yield yieldFunc) error {
		switch {
		case slices.Contains(a, value.Null):
			return nil
		case a[2].Infinite() != 0:
			return invalidParameter("step size cannot be infinite")
		}
		return series(a[0], a[1], a[2], value.Interval(value.Span{}), add, yield)
	}
}

func numericSeries(args []value.Value, yield yieldFunc) error {
	if slices.ContainsFunc(args, value.Value.Special) {
		return invalidParameter("the bounds and the step of a series must be finite")
	}
	return series(args[0], args[1], optional(args, 2, value.Numeric(1, 0)), value.Numeric(0, 0), numeric.Add, yield)
}

// series steps until it passes stop or add gives NULL. The caller's yield bounds its length.
func series(start, stop, step, zero value.Value, add func(v, step value.Value) (value.Value, error), yield yieldFunc) (err error) {
	direction := value.Compare(step, zero)
	if direction == 0 {
		return invalidParameter("step size cannot equal zero")
	}
	row := make([]value.Value, 1)
	for v := start; err == nil && !v.IsNull() && value.Compare(v, stop) != direction; v, err = add(v, step) {
		row[0] = v
		if err := yield(row); err != nil {
			return err
		}
	}
	return err
}

func unnest(array value.Value, yield yieldFunc) error {
	row := make([]value.Value, 1)
	for row[0] = range array.All() {
		if err := yield(row); err != nil {
			return err
		}
	}
	return nil
}

// unnestSeveral reads arrays side by side, and pads the shorter ones with NULL.
func unnestSeveral(arrays []value.Type) (*SetFunc, error) {
	f := &SetFunc{Name: "unnest", Infallible: true, Eval: func(args []value.Value, yield yieldFunc) error {
		if err := value.CheckList(args); err != nil {
			return err
		}
		columns, row, length := make([][]value.Value, len(args)), make([]value.Value, len(args)), 0
		for i, array := range args {
			columns[i], length = array.Elements(), max(length, array.Len())
		}
		for n := range length {
			for i, column := range columns {
				row[i] = optional(column, n, value.Null)
			}
			if err := yield(row); err != nil {
				return err
			}
		}
		return nil
	}}
	for i := range arrays {
		one, err := LookupSetFunc(f.Name, arrays[i:i+1])
		if err != nil {
			return nil, err
		}
		f.Args, f.Columns, f.Results = append(f.Args, one.Args...), append(f.Columns, f.Name), append(f.Results, one.Results...)
	}
	return f, nil
}

// unnested yields the elements of the array that a function returns.
func unnested(eval evalFunc) rowsFunc {
	return func(args []value.Value, yield yieldFunc) error {
		array, err := eval(args)
		if err != nil {
			return err
		}
		return unnest(array, yield)
	}
}

// jsonRows yields a key and a value for each child of a container, cut to the columns from:to.
func jsonRows(container string, result value.Base, from, to int) rowsFunc {
	toText, finish := finisher(value.BaseText), finisher(result)
	return func(args []value.Value, yield yieldFunc) (err error) {
		if err := expectJSON(args[0], container, "expand"); err != nil {
			return err
		}
		if container == value.JSONObject || result == value.BaseText {
			if err := args[0].CheckEscapes(); err != nil {
				return err
			}
		}
		row := make([]value.Value, 2)
		for key, item := range args[0].Document().Items() {
			row[0], err = toText(key, nil)
			if row[1], err = finish(item, err); err != nil {
				return err
			}
			if err := yield(row[from:to]); err != nil {
				return err
			}
		}
		return nil
	}
}
