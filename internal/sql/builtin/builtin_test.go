package builtin

import (
	"cmp"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// TestCalls runs without PostgreSQL. A result is a value's text, or a SQLSTATE.
func TestCalls(t *testing.T) {
	for _, c := range []struct {
		declaration, want string
		args              []string
	}{
		{"+(int2, int2)", "22003", []string{"32767", "1"}},
		{"+(int2, int4)", "32768", []string{"32767", "1"}},
		{"/(int8, int8)", "22003", []string{"-9223372036854775808", "-1"}},
		{"/(numeric, int4)", "0.33333333333333333333", []string{"1", "3"}},
		{"*(float4, int4)", "0.30000000447034836", []string{"0.1", "3"}},
		{"+(unknown, unknown)", "42725", []string{"1", "1"}},
		{"+(text, int4)", "0A000", []string{"1", "1"}},
		{"+(date, interval)", "2024-02-29 00:00:00", []string{"2024-01-31", "1 month"}},
		{"||(unknown, int4)", "a1", []string{"a", "1"}},
		{"||(int4[], unknown)", "{1,2}", []string{"{1}", "{2}"}},
		{"~~*(varchar, unknown)", "true", []string{"Éclair", "é%R"}},
		{"->>(jsonb, unknown)", "é", []string{`{"a": 1, "a": "\u00e9"}`, "a"}},
		{"timezone(text, timestamp)", "2024-11-03 06:30:00+00", []string{"America/New_York", "2024-11-03 01:30"}},
		{"to_char(timestamptz, text)", "Friday 5th", []string{"2024-01-05", "FMDay FMDDth"}},
		{"regexp_replace(text, text, text, text)", "XaXXcX", []string{"abc", "b*", "X", "g"}},
		{"~(text, text)", "0A000", []string{"aa", `(a)\1`}},
		{"json_build_object(unknown, json)", `{"a" : [ 1 ]}`, []string{"a", "[ 1 ]"}},
		{"cast(float8) int4", "2", []string{"2.5"}},
		{"cast(numeric) int4", "3", []string{"2.5"}},
		{"cast(uuid) int4", "42846", nil},
	} {
		v, err := evaluate(t, c.declaration, c.args...)
		got := castToText(value.Plain, v)
		if err != nil {
			got = string(sqlerr.From(err).Code)
		}
		if got != c.want {
			t.Errorf("%s of %q gave %s, want %s", c.declaration, c.args, got, c.want)
		}
	}
}

func TestCollateChangesLetters(t *testing.T) {
	upper, _ := Function("upper", parseTypes("text"))
	names := map[string]bool{}
	for c, want := range map[catalog.Collation]string{
		{Provider: "libc", Locale: "C"}: "éß A", {Provider: "libc", Locale: "C.UTF-8"}: "Éß A", {Provider: "icu", Locale: "en"}: "ÉSS A",
	} {
		f, err := Collate(upper, c)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := call(f, value.Text("éß a")); got.Str() != want || names[f.Name] {
			t.Errorf("%s in %v gave %s, want %s", f.Name, c, got, want)
		}
		names[f.Name] = true
	}
}

func TestEnumsFollowTheirLabels(t *testing.T) {
	mood, labels := value.Type{Base: value.BaseEnum, Name: "public.mood"}, []string{"sad", "ok", "happy"}
	key, _ := SortKey(mood, catalog.Collation{}, labels)
	greatest, err := LookupAggregate("max", []value.Type{mood})
	if err != nil {
		t.Fatal(err)
	}
	accumulator := greatest.Keyed(key).New(false, nil)
	for _, label := range labels {
		accumulator.Add([]value.Value{value.Text(label)})
	}
	accumulator.Remove([]value.Value{value.Text("happy")})
	if got, _ := accumulator.Result(); got.Str() != "ok" {
		t.Errorf("the greatest is %s", got)
	}
	if _, err := call(EnumCheck(mood.ArrayOf(), labels), value.Array([]value.Value{value.Text("angry")})); err == nil {
		t.Error("an unknown label passed")
	}
}

// TestAccumulatorsForgetHistory adds and removes at random, and compares with a fresh accumulator
// that gets only what is left, in another order.
func TestAccumulatorsForgetHistory(t *testing.T) {
	o := &oracle{T: t, random: rand.New(rand.NewPCG(*seed, 0)), samples: loadSamples(t)}
	for _, s := range signatures(builtins().aggregates) {
		if len(s.args) > 0 && s.args[0].Base == anyEnum {
			continue
		}
		types := o.instantiate(s)
		a, err := LookupAggregate(s.name, types)
		if err != nil {
			t.Fatal(err)
		}
		for _, distinct := range []bool{false, true} {
			kept, present := a.New(distinct, nil), [][]value.Value{}
			for range 40 {
				if n := len(present); n > 0 && o.random.IntN(5) < 2 {
					kept.Remove(present[n-1])
					present = present[:n-1]
				} else {
					input, _ := o.drawAll("", types)
					kept.Add(input)
					present = append(present, input)
				}
				o.random.Shuffle(len(present), func(i, j int) { present[i], present[j] = present[j], present[i] })
				fresh := a.New(distinct, nil)
				for _, input := range present {
					fresh.Add(input)
				}
				if got, want := resultOf(a, kept), resultOf(a, fresh); got != want {
					t.Fatalf("%s, distinct %t, over %v gave %v, want %v", s.name, distinct, present, got, want)
				}
			}
		}
	}
}

func resultOf(a *Aggregate, accumulator Accumulator) answer {
	v, err := accumulator.Result()
	return answerOf(a.Result, v, err)
}

func TestDistinctCountsEqualValuesOnce(t *testing.T) {
	sum, _ := LookupAggregate("sum", parseTypes("numeric"))
	accumulator := sum.New(true, nil)
	for _, v := range []value.Value{value.Numeric(100, 2), value.Numeric(10, 1), value.Numeric(2, 0), value.Null, value.Numeric(2, 0)} {
		accumulator.Add([]value.Value{v})
	}
	if got, _ := accumulator.Result(); got.String() != "3.0" {
		t.Errorf("the sum is %s", got)
	}
}

func TestFloatSumDoesNotDrift(t *testing.T) {
	sum, _ := LookupAggregate("sum", parseTypes("float8"))
	accumulator := sum.New(false, nil)
	accumulator.Add([]value.Value{value.Float8(1e300)})
	accumulator.Add([]value.Value{value.Float8(0.1)})
	accumulator.Remove([]value.Value{value.Float8(1e300)})
	if got, _ := accumulator.Result(); got.Float() != 0.1 {
		t.Errorf("the sum is %s", got)
	}
}

type number int

func (n number) Compare(other number) int { return cmp.Compare(n, other) }

func TestMultisetStaysSorted(t *testing.T) {
	random := rand.New(rand.NewPCG(*seed, 0))
	var set multiset[number]
	var want []number
	for range 5000 {
		want = append(want, number(random.IntN(2000)))
		set.change(uint64(want[len(want)-1]/8), want[len(want)-1], 1)
	}
	for len(want) > 0 {
		if sorted := slices.Sorted(slices.Values(want)); !slices.Equal(slices.Collect(set.all), sorted) || set.greatest() != sorted[len(sorted)-1] {
			t.Fatalf("the set differs with %d items", len(want))
		}
		for _, n := range want[:250] {
			set.change(uint64(n/8), n, -1)
		}
		want = want[250:]
	}
	if !set.empty() {
		t.Error("the set is not empty")
	}
}

func BenchmarkAccumulators(b *testing.B) {
	for declaration, input := range map[string]func(int64) value.Value{
		"count(int4)": value.Int, "sum(int4)": value.Int, "max(int8)": value.Int,
		"sum(numeric)": func(n int64) value.Value { return value.Numeric(n, 2) },
		"sum(float8)":  func(n int64) value.Value { return value.Float8(float64(n) / 7) },
	} {
		b.Run(declaration, func(b *testing.B) {
			s := parseSignature(declaration)
			a, _ := LookupAggregate(s.name, s.args)
			accumulator, row := a.New(false, nil), make([]value.Value, 1)
			for n := range int64(1000) {
				accumulator.Add([]value.Value{input(2 * n)})
			}
			for n := int64(0); b.Loop(); n++ {
				row[0] = input(n * 7919 % 2000)
				accumulator.Add(row)
				accumulator.Remove(row)
			}
		})
	}
}

func TestManualListsEveryName(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/reference/functions.md")
	if err != nil {
		t.Fatal(err)
	}
	text, all := strings.ReplaceAll(string(manual), `\|`, "|"), builtins()
	// The grammar turns syntax into calls of these.
	internal := []string{"array", "subscript", "slice", "like_escape", "similar_to_escape", "~~", "!~~", "~~*", "!~~*"}
	for _, s := range slices.Concat(signatures(all.funcs), signatures(all.setFuncs), signatures(all.aggregates), signatures(all.windows)) {
		s.name = strings.TrimSuffix(s.name, "_tz") // The manual has one remark for all those.
		name := strings.Replace(strings.Replace(s.name, "jsonb", "json", 1), "json", "json[b]", 1)
		if !slices.Contains(internal, s.name) && !strings.Contains(text, "`"+s.name+"`") && !strings.Contains(text, "`"+name+"`") {
			t.Errorf("docs/reference/functions.md lacks %s", s.name)
		}
	}
}

func TestVolatileFunctions(t *testing.T) {
	for declaration, pattern := range map[string]string{
		"gen_random_uuid()": `^.{14}4.{4}[89ab]`, "uuidv7()": `^.{14}7.{4}[89ab]`, "random()": `^0\.|e-`,
	} {
		a, _ := evaluate(t, declaration)
		b, _ := evaluate(t, declaration)
		if f, _ := Function(parseSignature(declaration).name, nil); !f.Volatile || a == b || !regexp.MustCompile(pattern).MatchString(a.String()) {
			t.Errorf("%s gave %s and %s", declaration, a, b)
		}
	}
}
