package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// CastContext says where a cast stands. Each allows the casts of those before it.
type CastContext = resolve.Context

// The contexts.
const (
	Implicit   = resolve.Implicit
	Assignment = resolve.Assignment
	Explicit   = resolve.Explicit
	never      = Explicit + 1
)

// maxParsedBytes bounds the computed text that becomes an array or jsonb, since reading those takes
// many times its size.
const maxParsedBytes = 1 << 20

// cast is a way from one type to another, apart from modifiers.
type cast struct {
	context    CastContext
	convert    conversion // nil if the value stays as it is
	infallible bool
}

var noCast = cast{context: never}

func totalCast(context CastContext, convert func(value.Value) value.Value) cast {
	return cast{context, func(v value.Value) (value.Value, error) { return convert(v), nil }, true}
}

func (c conversion) overArray() conversion {
	if c == nil {
		return nil
	}
	return func(v value.Value) (value.Value, error) { return v.MapElements(c) }
}

func (c conversion) then(next conversion) conversion {
	if c == nil {
		return next
	}
	return func(v value.Value) (value.Value, error) {
		v, err := c(v)
		if err != nil || v.IsNull() {
			return value.Null, err
		}
		return next(v)
	}
}

func castsImplicitly(from, to value.Type) bool { return findCast(from, to).context == Implicit }

// Cast gives the function that turns a value of one type into another, with the modifier of the
// second applied. It is nil if the value needs no change. It does not check the labels of an enum.
func Cast(from, to value.Type, context CastContext) (*Func, error) {
	c := findCast(from, to)
	switch {
	case c.context > context && (from.Base == value.BaseOpaque || to.Base == value.BaseOpaque):
		return nil, sqlerr.Unsupported("a cast from %s to %s", from, to)
	case c.context > context:
		return nil, sqlerr.New(cannotCoerce, "cannot cast type %s to %s", from, to)
	}
	name := "cast"
	if to.Mod != 0 && from != to {
		fit := conversion(func(v value.Value) (value.Value, error) { return value.Fit(to.Element(), v) })
		if context == Explicit {
			name, fit = "explicit cast", func(v value.Value) (value.Value, error) { return value.Clip(to.Element(), v) }
		}
		if to.Array {
			fit = fit.overArray()
		}
		c.convert, c.infallible = c.convert.then(fit), false
	}
	if c.convert == nil {
		return nil, nil
	}
	return &Func{Name: name, Args: []value.Type{from}, Result: to, Strict: true, Infallible: c.infallible, Eval: unary(c.convert)}, nil
}

func findCast(from, to value.Type) cast {
	if to.Base != value.BaseInterval { // An interval's fields decide how its text is read.
		to = to.Unmodified()
	}
	switch from = from.Unmodified(); {
	case from == to.Unmodified():
		return cast{}
	case from == value.Of(value.BaseUnknown):
		return inputCast(Implicit, to)
	case from.Array && to.Array:
		c := findCast(from.Element(), to.Element())
		return cast{context: c.context, convert: c.convert.overArray()}
	case isString(from) && isString(to):
		return stringCast(from.Base, to.Base)
	case isString(to):
		return outputCast(from, to)
	case isString(from):
		return inputCast(Explicit, to)
	case from.Array || to.Array:
		return noCast
	case categoryOf(from) == categoryNumber && categoryOf(to) == categoryNumber:
		return numberCast(from.Base, to.Base)
	case from.Base == value.BaseJSONB && (categoryOf(to) == categoryNumber || to.Base == value.BaseBool):
		return jsonbCast(to)
	}
	if c, ok := otherCasts[[2]value.Base{from.Base, to.Base}]; ok {
		return c
	}
	return noCast
}

func inputCast(context CastContext, to value.Type) cast {
	if kind := to.Kind(); kind == value.KindText && to.Base != value.BaseName && to.Base != value.BaseOpaque {
		c := totalCast(context, func(v value.Value) value.Value { return value.Text(v.Str()) })
		c.infallible = to.Base != value.BaseEnum
		return c
	}
	return cast{context: context, convert: func(v value.Value) (value.Value, error) {
		if context == Explicit && (to.Array || to.Base == value.BaseJSONB) && len(v.Str()) > maxParsedBytes {
			return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "a text that is cast to %s exceeds the limit of 1 MiB", to)
		}
		return value.Parse(to, v.Str())
	}}
}

func outputCast(from, to value.Type) cast {
	c := totalCast(Assignment, func(v value.Value) value.Value {
		if v.Kind() == value.KindBool && to.Base != value.BaseName {
			return makeString(to.Base, boolWord(v))
		}
		if from.Name == "pg_catalog.inet" && to.Base != value.BaseName {
			return makeString(to.Base, withNetmask(v.Str()))
		}
		return makeString(to.Base, v.String())
	})
	if from.Base == value.BaseRecord || from.Array {
		c.convert, c.infallible = c.convert.then(bounded), false
	}
	return c
}

// withNetmask adds the mask that the output of a single address leaves out, and its cast does not.
func withNetmask(inet string) string {
	switch {
	case strings.Contains(inet, "/"):
		return inet
	case strings.Contains(inet, ":"):
		return inet + "/128"
	default:
		return inet + "/32"
	}
}

func boolWord(v value.Value) string {
	if v.IsTrue() {
		return "true"
	}
	return "false"
}

// bounded refuses a computed value that is too large.
func bounded(v value.Value) (value.Value, error) {
	if v.Size() > value.MaxBytes {
		return value.Null, value.ErrTooLarge
	}
	return v, nil
}

func makeString(base value.Base, s string) value.Value {
	switch base {
	case value.BaseChar:
		return value.Char(s)
	case value.BaseCIText:
		return value.CIText(s)
	case value.BaseName:
		name, _ := value.Parse(value.Of(base), s) // Any valid text is a name, once it is cut.
		return name
	default:
		return value.Text(s)
	}
}

func stringCast(from, to value.Base) cast {
	context := Implicit
	switch {
	case to == value.BaseCIText, from == value.BaseCIText && to != value.BaseText && to != value.BaseVarchar,
		from == value.BaseName && to != value.BaseText:
		context = Assignment
	}
	switch {
	case from == value.BaseChar:
		return totalCast(context, func(v value.Value) value.Value { return makeString(to, strings.TrimRight(v.Str(), " ")) })
	case from != value.BaseCIText && (to == value.BaseText || to == value.BaseVarchar):
		return cast{context: context}
	default:
		return totalCast(context, func(v value.Value) value.Value { return makeString(to, v.Str()) })
	}
}

func jsonbCast(to value.Type) cast {
	want, finish := value.JSONBoolean, conversion(nil)
	if to.Base != value.BaseBool {
		want, finish = value.JSONNumber, numberCast(value.BaseNumeric, to.Base).convert
	}
	convert := conversion(func(v value.Value) (value.Value, error) {
		if found := v.Document().Type(); found != want && found != value.JSONNull {
			return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "cannot cast jsonb %s to type %s", found, to)
		}
		return v.Tree().Scalar, nil
	})
	if finish != nil {
		convert = convert.then(finish)
	}
	return cast{context: Explicit, convert: convert}
}

var otherCasts = map[[2]value.Base]cast{
	{value.BaseInt4, value.BaseBool}:             totalCast(Explicit, func(v value.Value) value.Value { return value.Bool(v.Int() != 0) }),
	{value.BaseBool, value.BaseInt4}:             totalCast(Explicit, func(v value.Value) value.Value { return value.Int(v.Int()) }),
	{value.BaseJSON, value.BaseJSONB}:            {Assignment, func(v value.Value) (value.Value, error) { return value.Normalize(v.Document()) }, false},
	{value.BaseJSONB, value.BaseJSON}:            totalCast(Assignment, func(v value.Value) value.Value { return value.JSON(v.Str()) }),
	{value.BaseDate, value.BaseTimestamp}:        {Implicit, momentCast(value.KindTimestamp), false},
	{value.BaseDate, value.BaseTimestampTZ}:      {Implicit, momentCast(value.KindTimestampTZ), false},
	{value.BaseTimestamp, value.BaseTimestampTZ}: {Implicit, momentCast(value.KindTimestampTZ), true},
	{value.BaseTimestampTZ, value.BaseTimestamp}: {Assignment, momentCast(value.KindTimestamp), true},
	{value.BaseTimestamp, value.BaseDate}:        {Assignment, momentCast(value.KindDate), true},
	{value.BaseTimestampTZ, value.BaseDate}:      {Assignment, momentCast(value.KindDate), true},
	{value.BaseTimestamp, value.BaseTime}:        totalCast(Assignment, timeOfDay),
	{value.BaseTimestampTZ, value.BaseTime}:      totalCast(Assignment, timeOfDay),
	{value.BaseTime, value.BaseInterval}:         totalCast(Implicit, func(v value.Value) value.Value { return value.Interval(value.Span{Micros: v.Int()}) }),
	{value.BaseInterval, value.BaseTime}:         {Assignment, func(v value.Value) (value.Value, error) { return addToTime(value.Time(0), v) }, false},
}

// momentCast converts among dates and timestamps, in UTC.
func momentCast(to value.Kind) conversion {
	return func(v value.Value) (value.Value, error) {
		days, micros := v.Split()
		switch {
		case v.Infinite() != 0:
			return value.Infinity(to, v.Infinite()), nil
		case to == value.KindDate:
			return value.Date(days)
		default:
			return value.Timestamp(to, days, micros)
		}
	}
}

func timeOfDay(v value.Value) value.Value {
	if v.Infinite() != 0 {
		return value.Null
	}
	_, micros := v.Split()
	return value.Time(micros)
}

func numberCast(from, to value.Base) cast {
	context := Assignment
	if slices.Index(numbers, from) < slices.Index(numbers, to) {
		context = Implicit
	}
	source, target := value.Of(from).Kind(), value.Of(to).Kind()
	switch {
	case from == to, source == value.KindInt && target == value.KindInt && context == Implicit:
		return cast{context: context}
	case target == value.KindInt:
		return cast{context, widthOf(to).convert, false}
	case target == value.KindNumeric:
		return cast{context, toNumeric, true}
	case target == value.KindFloat4:
		return cast{context, toFloat4, source == value.KindInt}
	default:
		return cast{context, toFloat8, source != value.KindNumeric}
	}
}
