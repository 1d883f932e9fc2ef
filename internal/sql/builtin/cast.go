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

func castsImplicitly(from, to value.Type) bool {
	return findCast(value.Plain, from, to).context == Implicit
}

// Cast gives the function that turns a value of one type into another, with the modifier of the
// second applied. It is nil if the value needs no change. It does not check the labels of an enum.
func Cast(from, to value.Type, context CastContext) (*Func, error) {
	f, err := castIn(value.Plain, from, to, context)
	if f != nil {
		f.prints, f.depends = isString(to.Element()), always(castAspects(from, to))
		f.restyle = func(s *value.Style) evalFunc {
			styled, _ := castIn(s, from, to, context) // No style decides whether a cast exists.
			return styled.Eval
		}
	}
	return f, err
}

func castAspects(from, to value.Type) value.Aspects {
	if from.Array && to.Array {
		from, to = from.Element(), to.Element()
	}
	switch {
	case from.Base == to.Base && from.Array == to.Array:
		return 0
	case isString(from) || from.Base == value.BaseUnknown:
		return value.Reading(to)
	case isString(to):
		return value.Writing(from) | value.Reading(to)
	case from.Base == value.BaseJSONB && to.Base != value.BaseJSON:
		return value.Release18
	default:
		return inZone([]value.Type{from, to})
	}
}

func castIn(s *value.Style, from, to value.Type, context CastContext) (*Func, error) {
	c := findCast(s, from, to)
	switch {
	case losesText(from) && from.Array == to.Array && isString(to.Element()):
		return nil, sqlerr.Unsupported("a cast from %s to %s", from, to)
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
	byElement := from.Array && to.Array && !boundsArray(from, to)
	return &Func{Name: name, Args: []value.Type{from}, Result: to, Strict: true, Infallible: c.infallible, ByElement: byElement, Eval: unary(c.convert)}, nil
}

// boundsArray reports whether a cast between arrays takes only one of maxParsedBytes.
func boundsArray(from, to value.Type) bool {
	return isString(from.Element()) && (to.Understood() != "" || to.Element().Kind() == value.KindMultirange)
}

func findCast(s *value.Style, from, to value.Type) cast {
	// An interval's fields decide how a literal is read, but not any other text.
	if to.Base != value.BaseInterval || to.Array || from.Base != value.BaseUnknown {
		to = to.Unmodified()
	}
	switch from = from.Unmodified(); {
	case from == to.Unmodified():
		return cast{}
	case from == value.Of(value.BaseUnknown):
		return inputCast(s, Implicit, to)
	case from.Array && to.Array:
		c := findCast(s, from.Element(), to.Element())
		convert := c.convert.overArray()
		if boundsArray(from, to) {
			convert = shortEnoughFor(to).then(convert)
		}
		return cast{context: c.context, convert: convert}
	case isString(from) && isString(to):
		return stringCast(s, from.Base, to.Base)
	case isString(to):
		return outputCast(s, from, to)
	case isString(from):
		return inputCast(s, Explicit, to)
	case from.Array || to.Array:
		return noCast
	case IsBits(from) && IsBits(to):
		return cast{}
	case from.Unmodified() == Bit:
		return bitsToInteger(to)
	case from.Unmodified() == zonedTime && to.Base == value.BaseTime:
		return totalCast(Assignment, withoutZone)
	case from == cidr && to == inet:
		return totalCast(Implicit, networkAsAddress)
	case value.MultirangeTypes[to.Base] == from.Base:
		return totalCast(Explicit, func(v value.Value) value.Value { return value.Multirange([]value.Value{v}) })
	case categoryOf(from) == categoryNumber && categoryOf(to) == categoryNumber:
		return numberCast(from.Base, to.Base)
	case from.Base == value.BaseJSONB && (categoryOf(to) == categoryNumber || to.Base == value.BaseBool):
		return jsonbCast(s, to)
	case isMoment(from) && (isMoment(to) || to.Base == value.BaseTime && from.Base != value.BaseDate):
		return momentCast(s.Zone, from.Kind(), to.Kind())
	}
	if c, ok := otherCasts[[2]value.Base{from.Base, to.Base}]; ok {
		return c
	}
	return noCast
}

func inputCast(s *value.Style, context CastContext, to value.Type) cast {
	if kind := to.Kind(); kind == value.KindText && to.Base != value.BaseName && to.Base != value.BaseOpaque && !to.Base.HeldAsPrinted() {
		c := totalCast(context, func(v value.Value) value.Value { return value.Text(v.Str()) })
		c.infallible = to.Base != value.BaseEnum
		return c
	}
	read := conversion(func(v value.Value) (value.Value, error) { return s.Parse(to, v.Str()) })
	if context == Explicit && (to.Array || to.Base == value.BaseJSONB || to.Kind() == value.KindMultirange) {
		read = shortEnoughFor(to).then(read)
	}
	return cast{context: context, convert: read}
}

// shortEnoughFor passes on a text, or an array of texts, that is within maxParsedBytes.
func shortEnoughFor(to value.Type) conversion {
	return func(v value.Value) (value.Value, error) {
		if len(v.Str()) > maxParsedBytes {
			return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "a text that is cast to %s exceeds the limit of 1 MiB", to)
		}
		return v, nil
	}
}

func outputCast(s *value.Style, from, to value.Type) cast {
	c := totalCast(Assignment, func(v value.Value) value.Value {
		if v.Kind() == value.KindBool && to.Base != value.BaseName {
			return makeString(s, to.Base, boolWord(v))
		}
		return makeString(s, to.Base, s.Text(v))
	})
	if to.Base != value.BaseName {
		c.convert = opaqueText(from).then(c.convert)
	}
	if from.Base == value.BaseRecord || from.Array {
		c.convert, c.infallible = c.convert.then(bounded), false
	}
	return c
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

func makeString(s *value.Style, base value.Base, text string) value.Value {
	switch base {
	case value.BaseChar:
		return value.Char(text)
	case value.BaseCIText:
		return s.Folding.CIText(text)
	case value.BaseName:
		name, _ := value.Parse(value.Of(base), text) // Any valid text is a name, once it is cut.
		return name
	default:
		return value.Text(text)
	}
}

func stringCast(s *value.Style, from, to value.Base) cast {
	context := Implicit
	switch {
	case to == value.BaseCIText, from == value.BaseCIText && to != value.BaseText && to != value.BaseVarchar,
		from == value.BaseName && to != value.BaseText:
		context = Assignment
	}
	switch {
	case from == value.BaseChar:
		return totalCast(context, func(v value.Value) value.Value { return makeString(s, to, strings.TrimRight(v.Str(), " ")) })
	case from != value.BaseCIText && (to == value.BaseText || to == value.BaseVarchar):
		return cast{context: context}
	default:
		return totalCast(context, func(v value.Value) value.Value { return makeString(s, to, v.Str()) })
	}
}

func jsonbCast(s *value.Style, to value.Type) cast {
	want, finish := value.JSONBoolean, conversion(nil)
	if to.Base != value.BaseBool {
		want, finish = value.JSONNumber, numberCast(value.BaseNumeric, to.Base).convert
	}
	convert := conversion(func(v value.Value) (value.Value, error) {
		if found := v.Document().Type(); found != want && (found != value.JSONNull || !s.Since(18)) {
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
	{value.BaseInt4, value.BaseBool}:     totalCast(Explicit, func(v value.Value) value.Value { return value.Bool(v.Int() != 0) }),
	{value.BaseBool, value.BaseInt4}:     totalCast(Explicit, func(v value.Value) value.Value { return value.Int(v.Int()) }),
	{value.BaseJSON, value.BaseJSONB}:    {Assignment, func(v value.Value) (value.Value, error) { return value.Normalize(v.Document()) }, false},
	{value.BaseJSONB, value.BaseJSON}:    totalCast(Assignment, func(v value.Value) value.Value { return value.JSON(v.Str()) }),
	{value.BaseTime, value.BaseInterval}: totalCast(Implicit, func(v value.Value) value.Value { return value.Interval(value.Span{Micros: v.Int()}) }),
	{value.BaseInterval, value.BaseTime}: {Assignment, func(v value.Value) (value.Value, error) { return addToTime(value.Time(0), v) }, false},
}

func isMoment(t value.Type) bool {
	return t.Base == value.BaseDate || t.Base == value.BaseTimestamp || t.Base == value.BaseTimestampTZ
}

// momentCast converts a date or timestamp to another of those, or to its time of day.
func momentCast(zone value.Zone, from, to value.Kind) cast {
	if to == value.KindTime {
		return totalCast(Assignment, func(v value.Value) value.Value {
			if v.Infinite() != 0 {
				return value.Null
			}
			_, micros, _ := zone.Local(v)
			return value.Time(micros)
		})
	}
	context := Assignment
	if from < to {
		context = Implicit
	}
	return cast{context, func(v value.Value) (value.Value, error) { return convertMoment(zone, to, v) }, from != value.KindDate}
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

// ReadStored gives the function that reads a table's text of a value. PostgreSQL printed that, so it cannot fail.
func ReadStored(t value.Type) *Func {
	read := func(v value.Value) (value.Value, error) { return value.ParseStored(t, v.Str()) }
	return &Func{Name: "stored", Args: []value.Type{value.Of(value.BaseText)}, Result: t, Strict: true, Infallible: true, Eval: unary(read)}
}
