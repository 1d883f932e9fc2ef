package builtin

import (
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

type (
	styledFunc = func(s *value.Style, args []value.Value) (value.Value, error)
	// dependence gives the aspects of a style that an overload's answer may depend on.
	dependence func(args []value.Type) value.Aspects
)

// Styles gives a style that is right in some aspects.
type Styles func(value.Aspects) *value.Style

func always(aspects value.Aspects) dependence {
	return func([]value.Type) value.Aspects { return aspects }
}

// inZone is the dependence of a function that looks at the calendar date of any timestamptz.
func inZone(args []value.Type) value.Aspects { return value.Writing(args...) & value.OwnZone }

func asText(args []value.Type) value.Aspects { return value.Writing(args...) }

// asJSON leaves out DateStyle, since JSON's dates are ISO 8601 except in a range.
func asJSON(args []value.Type) value.Aspects {
	aspects := value.Writing(args...) &^ value.DateOutput
	for _, t := range args {
		if value.BoundsOf(t.Base) != "" {
			aspects |= value.Writing(t)
		}
	}
	return aspects
}

// styled declares a strict function that settings bear on.
func (r *registry) styled(declaration string, depends dependence, eval styledFunc) *Func {
	f := r.def(declaration, inStyle(value.Plain, eval))
	f.depends, f.restyle = depends, func(s *value.Style) evalFunc { return inStyle(s, eval) }
	return f
}

// finiteBefore17 marks a function that gives an infinite interval where older releases fail.
func (f *Func) finiteBefore17() {
	inner := *f
	f.depends = func(args []value.Type) value.Aspects {
		if inner.depends == nil {
			return value.Release17
		}
		return inner.depends(args) | value.Release17
	}
	f.restyle = func(s *value.Style) evalFunc {
		eval := inner.Eval
		if inner.restyle != nil {
			eval = inner.restyle(s)
		}
		return func(args []value.Value) (value.Value, error) {
			v, err := eval(args)
			if err == nil && v.Infinite() != 0 && !s.Since(17) {
				return value.Null, value.ErrIntervalRange
			}
			return v, err
		}
	}
}

func inStyle(s *value.Style, eval styledFunc) evalFunc {
	return func(args []value.Value) (value.Value, error) { return eval(s, args) }
}

// inOwnZone adapts a function of two values to the style's zone.
func inOwnZone(f func(zone value.Zone, a, b value.Value) (value.Value, error)) styledFunc {
	return func(s *value.Style, args []value.Value) (value.Value, error) { return f(s.Zone, args[0], args[1]) }
}

// nameIn gives the name of an overload under a style, which is another if it then computes
// something else. It refuses one whose answer depends on a setting that is not known.
func nameIn(styles Styles, name string, depends dependence, args []value.Type) (string, *value.Style, error) {
	if depends == nil {
		return name, value.Plain, nil
	}
	aspects := depends(args)
	s := styles(aspects)
	if aspects&s.Unknown != 0 {
		return "", nil, UnknownSetting(describeCall(name, args), s.Unknown.Setting())
	}
	if differences := s.Differences(aspects); differences != "" {
		name += " with (" + differences + ")"
	}
	return name, s, nil
}

// UnknownSetting refuses something that depends on a setting whose value cannot be followed.
func UnknownSetting(what, setting string) error {
	return sqlerr.New(sqlerr.FeatureNotSupported,
		"%s is not supported: it depends on %s, whose value Fanlight cannot read or follow. Set it with ALTER DATABASE", what, setting)
}

// In gives f as it behaves in a style. Most functions come back as they are, and so does nil.
func (f *Func) In(styles Styles) (*Func, error) {
	if f == nil {
		return nil, nil
	}
	name, s, err := nameIn(styles, f.Name, f.depends, f.Args)
	if err != nil || name == f.Name {
		return f, err
	}
	styled := *f
	styled.Name, styled.Eval, styled.depends, styled.Style = name, f.restyle(s), nil, s
	// Near the ends of time, another zone's clocks show a time that is out of range.
	styled.Infallible = f.Infallible && isString(f.Result)
	return &styled, nil
}

// printing declares a strict function whose result holds the text of its arguments.
func (r *registry) printing(declaration string, depends dependence, eval styledFunc) *Func {
	f := r.styled(declaration, depends, eval)
	f.prints = true
	return f
}

// Prints reports whether the result holds the text of the arguments, whatever their types.
func (f *Func) Prints() bool { return f != nil && f.prints }

// In gives f as it behaves in a style.
func (f *SetFunc) In(styles Styles) (*SetFunc, error) {
	name, s, err := nameIn(styles, f.Name, f.depends, f.Args)
	if err != nil || name == f.Name {
		return f, err
	}
	styled := *f
	styled.Name, styled.Eval, styled.depends = name, f.styled(s), nil
	return &styled, nil
}

// In gives a as it behaves in a style.
func (a *Aggregate) In(styles Styles) (*Aggregate, error) {
	name, s, err := nameIn(styles, a.Name, a.body.depends, a.Args)
	if err != nil || name == a.Name {
		return a, err
	}
	styled := *a
	styled.Name, styled.style = name, s
	styled.New = styled.start
	return &styled, nil
}

// Prints reports whether the result holds the text of the arguments, whatever their types.
func (a *Aggregate) Prints() bool { return a.body.depends != nil }

// styledCheck gives a function that passes on a value of type t, if it or each of its elements passes a check.
func styledCheck(name string, t value.Type, aspects value.Aspects, check func(*value.Style, value.Value) error) *Func {
	in := func(s *value.Style) *Func {
		return elementwise(name, t, t.Element(), func(v value.Value) (value.Value, error) { return v, check(s, v) })
	}
	f := in(value.Plain)
	f.depends, f.restyle = always(aspects), func(s *value.Style) evalFunc { return in(s).Eval }
	return f
}
