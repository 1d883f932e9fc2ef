package builtin

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

var (
	seed  = flag.Uint64("seed", 1, "seeds the generated values")
	draws = flag.Int("draws", 25, "calls to compare for each overload")
)

// oracle compares answers with those of a real PostgreSQL.
type oracle struct {
	*testing.T
	style             *value.Style
	conn              *pgconn.PgConn
	random            *rand.Rand
	samples           map[string][]string
	compared, refused int
	reported          map[string]int
}

// answer is a result's type and rows, or the code of its error.
type answer struct {
	oid  uint32
	rows string
	code sqlerr.Code
}

func failure(err error) answer { return answer{code: sqlerr.From(err).Code} }

func loadSamples(t testing.TB) map[string][]string {
	content, err := os.ReadFile("testdata/samples.txt")
	if err != nil {
		t.Fatal(err)
	}
	samples := map[string][]string{}
	for _, section := range strings.Split(string(content), "\n== ")[1:] {
		heading, body, _ := strings.Cut(strings.TrimSuffix(section, "\n"), "\n")
		body = strings.NewReplacer("\n", " ¦ ", "∅", "", "⏎", "\n").Replace(body)
		for name := range strings.FieldsSeq(heading) {
			samples[name] = strings.Split(body, " ¦ ")
		}
	}
	return samples
}

// newOracle needs PostgreSQL 18, since older releases lack functions and differ at the edges.
func newOracle(t *testing.T, url string) *oracle {
	o := anyReleaseOracle(t, url)
	if version := o.conn.ParameterStatus("server_version"); version < "18" {
		t.Skipf("the comparison of built-in functions needs PostgreSQL 18, and this is %s", version)
	}
	return o
}

func anyReleaseOracle(t *testing.T, url string) *oracle {
	o := &oracle{T: t, conn: pgtest.Connect(t, url).PgConn(), random: rand.New(rand.NewPCG(*seed, 0)), samples: loadSamples(t), reported: map[string]int{}}
	var server catalog.Catalog
	if _, err := fmt.Sscanf(o.conn.ParameterStatus("server_version"), "%d.%d", &server.Release, &server.Minor); err != nil {
		t.Fatal(err)
	}
	o.style = &value.Style{Release: server.Release, Unfixed: server.Unfixed(^value.Aspects(0))}
	o.ask("SET statement_timeout = '2s'")
	t.Cleanup(func() { t.Logf("seed %d: %d compared, %d refused", *seed, o.compared, o.refused) })
	return o
}

func (o *oracle) ask(sql string) answer {
	result := o.conn.ExecParams(o.Context(), sql, nil, nil, nil, nil)
	var a answer
	if fields := result.FieldDescriptions(); len(fields) > 0 {
		a.oid = fields[0].DataTypeOID
	}
	if _, known := value.TypeOfOID(a.oid, -1); !known && a.oid != 0 { // Such as citext or tsvector, which go as text.
		arrayOfRanges := slices.Contains([]uint32{3905, 3907, 3909, 3911, 3913, 3927, 6150, 6152, 6153, 6155, 6157}, a.oid)
		a.oid = value.Type{Base: value.BaseText, Array: arrayOfRanges}.OID()
	}
	for result.NextRow() {
		for _, cell := range result.Values() {
			if cell == nil {
				cell = []byte("∅")
			}
			a.rows += string(cell) + "¦"
		}
	}
	_, err := result.Close()
	if failed, ok := errors.AsType[*pgconn.PgError](err); ok {
		return answer{code: sqlerr.Code(failed.Code)}
	} else if err != nil {
		o.Fatal(err)
	}
	return a
}

func rowsOf(t value.Type, values ...value.Value) answer {
	a := answer{oid: t.OID()}
	for _, v := range values {
		if v.IsNull() {
			v = value.Text("∅")
		}
		a.rows += v.String() + "¦"
	}
	return a
}

func answerOf(t value.Type, v value.Value, err error) answer {
	if err != nil {
		return failure(err)
	}
	return rowsOf(t, v)
}

// expect reports a few differences for each topic. A refusal is not a difference.
func (o *oracle) expect(topic, sql string, got answer) {
	if got.code == sqlerr.FeatureNotSupported || got.code == sqlerr.ProgramLimitExceeded {
		o.refused++
		return
	}
	o.compared++
	if want := o.ask(sql); got != want && want.code != sqlerr.QueryCanceled {
		if o.reported[topic]++; o.reported[topic] <= 3 {
			o.Errorf("%.400s\n\tgot  %.300s\n\twant %.300s", sql, fmt.Sprint(got), fmt.Sprint(want))
		}
	}
}

func sqlName(t value.Type) string {
	if t.Array {
		return sqlName(t.Element()) + "[]"
	} else if IsOperandType(t) {
		return `"` + string(identity(t)) + `"`
	}
	return string(t.Base)
}

func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func pick[T any](o *oracle, choices []T) T { return choices[o.random.IntN(len(choices))] }

// text gives a sample or a generated input of a type.
func (o *oracle) text(t value.Type) string {
	if o.random.IntN(3) > 0 || t.Array {
		return pick(o, o.samples[sqlName(t)])
	}
	switch magnitude := int64(1) << o.random.IntN(40); t.Base {
	case value.BaseNumeric:
		return value.Numeric(o.random.Int64N(magnitude)-magnitude/4, o.random.IntN(9)).String()
	case value.BaseFloat4, value.BaseFloat8:
		return fmt.Sprint(o.random.NormFloat64() * float64(magnitude) / 1e4)
	case value.BaseDate, value.BaseTimestamp, value.BaseTimestampTZ:
		return time.UnixMicro(o.random.Int64N(2e15)).UTC().Format("2006-01-02 15:04:05.999999")
	case value.BaseInterval:
		return fmt.Sprintf("%d mons %d days %d us", o.random.IntN(60)-20, o.random.IntN(90)-30, o.random.Int64N(magnitude)-magnitude/4)
	}
	return pick(o, o.samples[sqlName(t)])
}

// draw gives an argument and its SQL. It prefers the samples for the place, if they are of the type.
func (o *oracle) draw(t value.Type, place string) (value.Value, string) {
	if t.Base == value.BaseRecord {
		a, aSQL := o.draw(value.Of(value.BaseText), "")
		b, bSQL := o.draw(value.Of(value.BaseNumeric), "")
		return value.Record([]string{"f1", "f2"}, []value.Value{a, b}), "ROW(" + aSQL + ", " + bSQL + ")"
	}
	if o.random.IntN(25) == 0 {
		return value.Null, "NULL::" + sqlName(t)
	}
	text := o.text(t)
	if special := o.samples[place]; special != nil && (isString(t) || strings.HasPrefix(place, "make_")) {
		sample := pick(o, special)
		if _, err := value.Parse(t, sample); err == nil {
			text = sample
		}
	}
	v, err := value.Parse(t, text)
	if err != nil {
		o.Fatalf("the sample %q of %s: %v", text, t, err)
	}
	return v, quote(text) + "::" + sqlName(t)
}

func (o *oracle) drawAll(name string, types []value.Type) (values []value.Value, sql []string) {
	for i, t := range types {
		v, text := o.draw(t, fmt.Sprintf("%s:%d", name, i))
		values, sql = append(values, v), append(sql, text)
	}
	return values, sql
}

var (
	scalarTypes = parseTypes("bool int2 int4 int8 float4 float8 numeric text varchar bpchar name citext bytea uuid date time timestamp timestamptz interval json jsonb " +
		"int4range int8range numrange daterange tsrange tstzrange int4multirange datemultirange tstzmultirange")
	arrayTypes = parseTypes("int4[] text[] numeric[] timestamptz[] jsonb[]")
	allTypes   = slices.Concat(scalarTypes, arrayTypes)
)

// instantiate picks concrete types for a signature.
func (o *oracle) instantiate(s signature) (types []value.Type) {
	variable, count := pick(o, arrayTypes).Element(), len(s.args)
	span := pick(o, slices.Sorted(maps.Keys(value.RangeTypes)))
	if multirangeOf(span) == "" && slices.Contains(slices.Concat(s.args, s.results), value.Of(anyMultirange)) {
		span = "int4range"
	}
	if s.takesRange() {
		variable.Base = value.RangeTypes[span]
	}
	if s.variadic {
		count += o.random.IntN(4)
	}
	for i := range count {
		switch t := s.arg(i); {
		case t.Base == anyMultirange:
			types = append(types, value.Of(multirangeOf(span)))
		case t.Base == anyRange:
			types = append(types, value.Of(span))
		case isPolymorphic(t):
			types = append(types, value.Type{Base: variable.Base, Array: t.Array})
		case t.Base == anyType && o.random.IntN(8) == 0:
			types = append(types, value.Of(value.BaseRecord))
		case t.Base == anyType:
			types = append(types, pick(o, allTypes))
		case t.Base == anyNonArray:
			types = append(types, pick(o, scalarTypes))
		default:
			types = append(types, t)
		}
	}
	return types
}

func callSQL(name string, args []string) string {
	switch {
	case name == "array":
		return "ARRAY[" + strings.Join(args, ", ") + "]"
	case name == "subscript":
		return "(" + args[0] + ")[" + strings.Join(args[1:], "][") + "]"
	case name == "slice":
		return fmt.Sprintf("(%s)[%s:%s]", args[0], args[1], args[2])
	case isOperator(name) && len(args) == 1:
		return name + " " + args[0]
	case isOperator(name):
		return args[0] + " " + name + " " + args[1]
	}
	return `"` + name + `"(` + strings.Join(args, ", ") + ")"
}

// castAll inserts the casts that a planner would.
func castAll(values []value.Value, from, to []value.Type) error {
	for i := range values {
		f, err := Cast(from[i], to[i], Implicit)
		if err == nil && f != nil {
			values[i], err = call(f, values[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func call(f *Func, args ...value.Value) (value.Value, error) {
	for _, arg := range args {
		if f.Strict && arg.IsNull() {
			return value.Null, nil
		}
	}
	v, err := f.Eval(args)
	if err != nil && f.Infallible {
		panic(fmt.Sprintf("%s%v is marked infallible, and failed: %v", f.Name, f.Args, err))
	}
	if err == nil && !v.IsNull() && v.Kind() != f.Result.Kind() {
		panic(fmt.Sprintf("%s%v gave a value of kind %d for %s", f.Name, f.Args, v.Kind(), f.Result))
	}
	return v, err
}
