package value

import (
	"bytes"
	"cmp"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// ascending lists inputs of each type in order. Those joined by " = " are equal. The first of each
// group is in the form that PostgreSQL prints.
var ascending = map[string][]string{
	"bool":    {"f = no", "t = ON"},
	"int8":    {"-9223372036854775808", "-257", "-256", "-1", "0 = -0", "236", "237", "255 = 0xff", "256", "9223372036854775807"},
	"float4":  {"-Infinity", "1e-05", "0.1", "1e+06", "NaN"},
	"float8":  {"-Infinity = -inf", "-1.5", "0 = -0", "5e-324", "0.0001", "1e+15", "9.999999999999999e+22 = 1e23", "Infinity", "NaN = nan"},
	"numeric": {"-Infinity", "-100000000000000000000 = -1e20", "-1.01", "-1 = -1.000", "0 = 0.00 = -0", "0.001", "1.10 = 1.1 = 1.10000000000000000000000", "1.101", "10", "Infinity", "NaN"},
	"text":    {"", "A", "a", "a ", "aaaaaaaab", "aaaaaaaac", "é"},
	"bpchar":  {"a = a  ", "a\t", "b"},
	"citext":  {"a = A", "B", "É = é"},
	"bytea":   {`\x`, `\x00`, `\x0000`, `\x0001`, `\x01`, `\x61 = a`, `\xff`},
	"uuid":    {"00000000-0000-0000-0000-0000000000ff", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11 = {A0EEBC999C0B4EF8BB6D6BB9BD380A11}"},
	"date":    {"-infinity", "0044-03-15 BC", "1999-01-08 = January 8, 1999 = 1/8/99", "12345-01-01", "infinity"},
	"time":    {"00:00:00", "16:05:00.5 = 4:05:00.5 pm", "24:00:00"},
	"timestamptz": {
		"-infinity", "1970-01-01 00:00:00+00 = epoch", "2024-06-01 14:00:00.25+00 = 2024-06-01T19:30:00.25+05:30 = 2024-06-01 10:00:00.25 America/New_York", "infinity",
	},
	"interval": {"-infinity", "-1 days +02:03:00", "00:00:00", "1 day = 24 hours = PT24H", "1 mon = 30 days", "1 year 2 mons 00:00:01", "infinity"},
	"jsonb":    {"[]", "null", `"a"`, "1 = 1.0", "false", "[2]", "[1, 1]", "{}", `{"a": 2} = {"a":1,"a":2.0}`, `{"b": 1, "aa": [[]]}`},
	"_int4":    {"{}", "[0:0]={1}", "{1} = { 1 }", "{1,2}", "{{1},{2}}", "{1,NULL}", "{2}"},
	"_text":    {`{""}`, `{"NULL"}`, `{a,"b \"c\""}`, "{NULL}"},
}

func mustParse(t testing.TB, typeName, text string) Value {
	t.Helper()
	typ, err := LookupType(typeName, nil)
	if err != nil {
		t.Fatal(err)
	}
	v, err := Parse(typ, text)
	if err != nil {
		t.Fatalf("%s %q: %v", typeName, text, err)
	}
	return v
}

func TestOrderKeysHashesAndText(t *testing.T) {
	for typeName, groups := range ascending {
		places := map[Value]int{Null: len(groups)}
		for place, group := range groups {
			for i, text := range strings.Split(group, " = ") {
				v := mustParse(t, typeName, text)
				places[v] = place
				if i == 0 && v.String() != text {
					t.Errorf("%s %q prints as %q", typeName, text, v)
				}
			}
		}
		for a, i := range places {
			for b, j := range places {
				if got := Compare(a, b); got != cmp.Compare(i, j) {
					t.Errorf("comparing %s %q and %q gave %d", typeName, a, b, got)
				}
				expectConsistent(t, a, b)
			}
		}
	}
}

// expectConsistent checks everything that must agree with Compare.
func expectConsistent(t *testing.T, a, b Value) {
	t.Helper()
	c, aKey, bKey := Compare(a, b), AppendKey(nil, a), AppendKey(nil, b)
	if bytes.Compare(aKey, bKey) != c || c != 0 && bytes.HasPrefix(aKey, bKey) {
		t.Errorf("%q and %q have the keys %x and %x", a, b, aKey, bKey)
	}
	if (Hash(7, a) == Hash(7, b)) != (c == 0) || c <= 0 && Rank(a) > Rank(b) {
		t.Errorf("the hashes or ranks of %q and %q disagree with their order", a, b)
	}
	for _, o := range []Order{{Descending: true}, {NullsFirst: true}, {Descending: true, NullsFirst: true}} {
		if bytes.Compare(o.AppendKey(nil, a), o.AppendKey(nil, b)) != o.Compare(a, b) {
			t.Errorf("the keys of %q and %q disagree with %+v", a, b, o)
		}
	}
	if row := NewRow(a, b); CheckRow(row) != nil || row.Value(0) != a || row.Value(1) != b {
		t.Errorf("%q and %q do not survive a row", a, b)
	}
}

func TestBadInput(t *testing.T) {
	for _, c := range []struct {
		typeName string
		mods     []int32
		text     string
		want     sqlerr.Code
	}{
		{"int2", nil, "32768", "22003"}, {"int4", nil, "1.0", "22P02"}, {"float8", nil, "1e-999", "22003"},
		{"numeric", []int32{3, 1}, "99.95", "22003"}, {"varchar", []int32{2}, "abc", "22001"}, {"text", nil, "a\x00", "22021"},
		{"date", nil, "2023-02-29", "22008"}, {"timestamp", nil, "soon", "22007"}, {"timestamptz", nil, "now", "0A000"},
		{"interval", nil, "1 day 1 day", "22007"}, {"interval", nil, "2147483648 days", "22015"},
		{"json", nil, "{a: 1}", "22P02"}, {"jsonb", nil, `"\u0000"`, "22P05"}, {"_int4", nil, "{{1},2}", "22P02"},
	} {
		typ, err := LookupType(c.typeName, c.mods)
		if err == nil {
			_, err = Parse(typ, c.text)
		}
		if err == nil || sqlerr.From(err).Code != c.want {
			t.Errorf("%s %q gave %v, want %s", c.typeName, c.text, err, c.want)
		}
	}
}

func TestWideRow(t *testing.T) {
	long := Text(strings.Repeat("x", 70000))
	if row := NewRow(Int(1), long, Null, True); CheckRow(row) != nil || row.Len() != 4 || row.Value(1) != long || row.Value(3) != True {
		t.Error("a row beyond 64 KiB does not decode")
	}
}

func TestNestedRecordsCannotExplode(t *testing.T) {
	v := Text(`"`)
	for CheckList([]Value{v}) == nil {
		v = Record([]string{"f1"}, []Value{v})
	}
	if size := len(v.String()); size > 2*MaxBytes || size < MaxBytes/8 {
		t.Errorf("the deepest record prints as %d bytes", size)
	}
}

var hotInputs = [][2]string{
	{"int8", "123456789"}, {"text", "Replace the boiler"}, {"numeric", "1234.50"}, {"float8", "51.50732"}, {"timestamptz", "2024-06-01 14:00:00.25+00"},
}

func hotPaths(t testing.TB, typeName, text string) map[string]func() {
	v, buffer, typ := mustParse(t, typeName, text), make([]byte, 0, 100), Of(Base(typeName))
	row, other := NewRow(Null, v), v
	if v.kind == KindNumeric {
		other = Numeric(12345, 1)
	}
	return map[string]func(){
		"Value": func() { row.Value(1) }, "Compare": func() { Compare(v, other) }, "Hash": func() { Hash(1, v) },
		"AppendKey": func() { AppendKey(buffer, v) }, "AppendText": func() { AppendText(buffer, v) }, "Parse": func() { _, _ = Parse(typ, text) },
	}
}

func TestHotPathsDoNotAllocate(t *testing.T) {
	for _, input := range hotInputs {
		for name, run := range hotPaths(t, input[0], input[1]) {
			if testing.AllocsPerRun(10, run) != 0 {
				t.Errorf("%s allocates for %s", name, input[0])
			}
		}
	}
}

func BenchmarkHotPaths(b *testing.B) {
	for _, input := range hotInputs {
		for name, run := range hotPaths(b, input[0], input[1]) {
			b.Run(name+"/"+input[0], func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
	}
}

// FuzzParse checks that whatever is read, as text or in binary, prints and reads back the same.
func FuzzParse(f *testing.F) {
	for typeName, groups := range ascending {
		for _, group := range groups {
			texts := strings.Split(group, " = ")
			f.Add(typeName, texts[len(texts)-1], groups[0])
		}
	}
	f.Fuzz(func(t *testing.T, typeName, text, otherText string) {
		typ, err := LookupType(typeName, nil)
		if err != nil {
			return
		}
		if v, err := ParseBinary(typ, []byte(text)); err == nil {
			expectConsistent(t, v, v)
		}
		v, err := Parse(typ, text)
		if err != nil {
			return
		}
		if again, err := Parse(typ, v.String()); err != nil || again != v {
			t.Errorf("%q prints as %q, which reads as %q, %v", text, v, again, err)
		}
		if again, err := ParseBinary(typ, AppendBinary(nil, typ, v)); err != nil || Compare(again, v) != 0 {
			t.Errorf("%q comes back from binary as %q, %v", v, again, err)
		}
		if other, err := Parse(typ, otherText); err == nil {
			expectConsistent(t, v, other)
		}
	})
}

func FuzzCheckRow(f *testing.F) {
	for typeName, groups := range ascending {
		v := mustParse(f, typeName, strings.Split(groups[1], " = ")[0])
		f.Add(string(NewRow(v, Null, Record([]string{"a"}, []Value{v}))))
	}
	f.Fuzz(func(t *testing.T, encoded string) {
		if CheckRow(Row(encoded)) != nil {
			return
		}
		for _, v := range Row(encoded).AppendValues(nil) {
			if CheckList([]Value{v}) == nil && string(AppendText(nil, v)) != v.String() && !v.IsNull() || len(AppendKey(nil, v)) == 0 {
				t.Errorf("%q does not print or has no key", encoded)
			}
		}
	})
}
