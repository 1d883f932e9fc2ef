package builtin

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fanlight/fanlight/internal/sql/builtin/template"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

func defineFormat(r *registry) {
	r.printing("format(text) text", asText, format).takesNulls()
	r.printing("format(text, any...) text", asText, format).takesNulls()
	r.def("quote_ident(text) text", unary(func(name value.Value) (value.Value, error) {
		quoted, err := quoteName(name.Str())
		if err != nil {
			return value.Null, err
		}
		return bounded(value.Text(quoted))
	}))
	for _, t := range []string{"text", "element"} {
		r.printing("quote_literal("+t+") text", asText, quoteValue)
		r.printing("quote_nullable("+t+") text", asText, quoteValue).takesNulls()
	}
	for _, t := range []string{"timestamp", "timestamptz", "interval"} {
		depends := func(args []value.Type) value.Aspects { return inZone(args) | value.TimeLocale }
		r.styled("to_char("+t+", text) text", depends, func(s *value.Style, a []value.Value) (value.Value, error) {
			return template.FormatTime(s, a[0], a[1].Str())
		})
	}
	for _, t := range []string{"int4", "int8", "numeric", "float4", "float8"} {
		r.styled("to_char("+t+", text) text", always(value.NumberLocale), func(s *value.Style, a []value.Value) (value.Value, error) {
			return template.FormatNumber(s, a[0], a[1].Str())
		})
	}
	r.styled("to_number(text, text) numeric", always(value.NumberLocale), func(s *value.Style, a []value.Value) (value.Value, error) {
		return template.ParseNumber(s, a[0].Str(), a[1].Str())
	})
	r.styled("to_timestamp(text, text) timestamptz", always(value.OwnZone), func(s *value.Style, a []value.Value) (value.Value, error) {
		return template.ParseTime(s.Zone, a[0].Str(), a[1].Str())
	})
	r.def("to_date(text, text) date", func(a []value.Value) (value.Value, error) {
		v, err := template.ParseTime(value.Zone{}, a[0].Str(), a[1].Str())
		if err != nil {
			return value.Null, err
		}
		return convertMoment(value.Zone{}, value.KindDate, v)
	})
	for name, nulls := range map[string]bool{"num_nulls": true, "num_nonnulls": false} {
		r.total(name+"(any...) int4", func(args []value.Value) value.Value {
			count := 0
			for _, arg := range args {
				if arg.IsNull() == nulls {
					count++
				}
			}
			return integer(count)
		}).takesNulls()
	}
}

func quoteValue(s *value.Style, args []value.Value) (value.Value, error) {
	if args[0].IsNull() {
		return value.Text("NULL"), nil
	}
	return bounded(value.Text(quoteLiteral(castToText(s, args[0]))))
}

// quoteOpaque makes quote_literal or quote_nullable go by the cast to text, as PostgreSQL's do.
func quoteOpaque(f *Func) (*Func, error) {
	toText, err := Cast(f.Args[0], value.Of(value.BaseText), Explicit)
	if err != nil {
		return nil, err
	}
	f.Eval = func(args []value.Value) (value.Value, error) {
		if !args[0].IsNull() {
			text, err := toText.Eval(args)
			args = []value.Value{text}
			if err != nil {
				return value.Null, err
			}
		}
		return quoteValue(value.Plain, args)
	}
	return f, nil
}

func quoteLiteral(s string) string {
	quoted := "'" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(s) + "'"
	if strings.Contains(s, `\`) {
		return "E" + quoted
	}
	return quoted
}

// Unquote reads back what quote_nullable has written.
var Unquote = &Func{
	Name: "unquote", Args: []value.Type{value.Of(value.BaseText)}, Result: value.Of(value.BaseText), Strict: true, Infallible: true,
	Eval: unary(func(literal value.Value) (value.Value, error) {
		_, quoted, isString := strings.Cut(literal.Str(), "'")
		if !isString {
			return value.Null, nil
		}
		return value.Text(unquoter.Replace(strings.TrimSuffix(quoted, "'"))), nil
	}),
}

var unquoter = strings.NewReplacer(`''`, `'`, `\\`, `\`)

// specifier matches what follows a percent sign: a position, a flag, a width and a type.
var specifier = regexp.MustCompile(`^(?:([1-9]\d{0,5})\$)?(-*)(\d{0,6})([sLI*])`)

func format(s *value.Style, args []value.Value) (value.Value, error) {
	if args[0].IsNull() {
		return value.Null, nil
	}
	var out strings.Builder
	for rest, position := args[0].Str(), 0; out.Len() <= value.MaxBytes; {
		plain, after, found := strings.Cut(rest, "%")
		if out.WriteString(plain); !found {
			return value.Text(out.String()), nil
		}
		if rest, found = strings.CutPrefix(after, "%"); found {
			out.WriteByte('%')
			continue
		}
		parts := specifier.FindStringSubmatch(rest)
		if parts == nil {
			return value.Null, invalidParameter("invalid format() specifier")
		}
		position++
		if parts[1] != "" {
			position, _ = strconv.Atoi(parts[1])
		}
		if position >= len(args) {
			return value.Null, invalidParameter("too few arguments for format()")
		}
		text, err := formatArgument(s, args[position], parts[4])
		if err != nil {
			return value.Null, err
		}
		width, _ := strconv.Atoi(parts[3])
		if fill := strings.Repeat(" ", max(width-utf8.RuneCountInString(text), 0)); parts[2] == "" {
			out.WriteString(fill + text)
		} else {
			out.WriteString(text + fill)
		}
		rest = rest[len(parts[0]):]
	}
	return value.Null, value.ErrTooLarge
}

func formatArgument(s *value.Style, v value.Value, verb string) (string, error) {
	switch {
	case verb == "s":
		return string(s.AppendText(nil, v)), nil
	case verb == "I" && v.IsNull():
		return "", sqlerr.New("22004", "null values cannot be formatted as an SQL identifier")
	case verb == "I":
		return quoteName(s.Text(v))
	case verb != "L":
		return "", sqlerr.Unsupported("%%%s in format()", verb)
	case v.IsNull():
		return "NULL", nil
	default:
		return quoteLiteral(s.Text(v)), nil
	}
}
