package builtin

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// RowField is a field of a composite type.
type RowField struct {
	Name string
	Type value.Type
	// Finish, if set, takes the value as a table would hold it.
	Finish *Func
}

// ReadRow gives the function that makes a record of the text that PostgreSQL printed for a composite value. It also takes
// one that is a record already.
func ReadRow(t value.Type, fields []RowField) *Func {
	name, labels := "fields", make([]string, len(fields))
	for i, f := range fields {
		labels[i], name = f.Name, fmt.Sprintf("%s %q %s", name, f.Name, f.Type)
		if f.Finish != nil {
			name += " (" + f.Finish.Name + ")"
		}
	}
	return elementwise(name, t, value.Of(value.BaseRecord), func(v value.Value) (value.Value, error) {
		values, err := value.SplitRecord(value.Plain.Text(v), len(fields))
		if err != nil {
			return value.Null, sqlerr.Unsupported("a value of type %s with other fields than that has", t)
		}
		for i, f := range fields {
			if values[i], err = f.read(values[i]); err != nil {
				return value.Null, err
			}
		}
		return value.Record(labels, values), nil
	})
}

func (f RowField) read(text value.Value) (value.Value, error) {
	if text.IsNull() {
		return text, nil
	}
	v := value.Stored(f.Type, text.Str())
	if v.Err() != nil {
		return value.Null, sqlerr.Unsupported("the stored value of the field %s", f.Name)
	} else if f.Finish == nil {
		return v, nil
	}
	return f.Finish.Eval([]value.Value{v})
}

// ReadRows is ReadRow for the text of an array, given the function for the array itself.
func ReadRows(each *Func) *Func {
	list := ReadStored(each.Args[0])
	return &Func{Name: "stored " + each.Name, Args: list.Args, Result: each.Result, Strict: true, Eval: func(args []value.Value) (value.Value, error) {
		texts, err := list.Eval([]value.Value{value.Text(value.Plain.Text(args[0]))})
		if err != nil {
			return value.Null, err
		}
		return each.Eval([]value.Value{texts})
	}}
}

// SplitRow gives the function that cuts any text of a composite value into a record of its fields' texts.
func SplitRow(count int) *Func {
	return elementwise(fmt.Sprint("split into ", count), value.Of(value.BaseText), value.Of(value.BaseRecord), func(v value.Value) (value.Value, error) {
		texts, err := value.SplitRecord(v.Str(), count)
		return value.Record(nil, texts), err
	})
}

// Store gives the function that prints a value as a table would hold it, under an opaque type.
func Store(from, to value.Type) *Func {
	return &Func{Name: "as stored", Args: []value.Type{from}, Result: to, Strict: true, Eval: func(args []value.Value) (value.Value, error) {
		return bounded(value.Text(value.Plain.Text(args[0])))
	}}
}
