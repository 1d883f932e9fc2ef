package builtin

import (
	"regexp"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// OwnRange is a continuous range type of the application's. Its values are held as their text.
type OwnRange struct{ Type, Bounds value.Type }

// Read gives the function that makes a range of any text for one.
func (r *OwnRange) Read() *Func {
	return elementwise("range of "+r.Bounds.String(), r.Type, r.Type, func(v value.Value) (value.Value, error) {
		return value.ParseContinuousRange(r.Bounds, v.Str())
	})
}

var rangeBrackets = regexp.MustCompile(`^[\[(][\])]$`)

// Constructor gives the function that has the type's name.
func (r *OwnRange) Constructor() *Func {
	return &Func{Name: "new range", Result: r.Type, Eval: func(args []value.Value) (value.Value, error) {
		brackets := optional(args, 2, value.Text("[)"))
		if brackets.IsNull() {
			return value.Null, sqlerr.New("22000", "range constructor flags argument must not be null")
		} else if !rangeBrackets.MatchString(brackets.Str()) {
			return value.Null, sqlerr.New(sqlerr.SyntaxError, "invalid range bound flags")
		}
		return value.NewRange("", args[0], args[1], brackets.Str())
	}}
}

// Function is that of numrange, which works on any bounds. It takes and gives ranges as Read does.
func (r *OwnRange) Function(name string, args []value.Type, result value.Type) (*Func, error) {
	like := make([]value.Type, len(args))
	for i, t := range args {
		switch t.Unmodified() {
		case r.Type:
			like[i] = value.Of("numrange")
		case r.Bounds:
			like[i] = value.Of(value.BaseNumeric)
		default:
			return nil, sqlerr.Unsupported("the %s", describeCall(name, args))
		}
	}
	f, err := Function(name, like)
	if err != nil {
		return nil, sqlerr.Unsupported("the %s", describeCall(name, args))
	}
	f.Name, f.Args, f.Result = "range."+name, args, result
	return f, nil
}
