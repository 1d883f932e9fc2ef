package builtin

import (
	byteorder "encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/resolve"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// declared finds a function by a text such as "postgis.<-> geometry geometry".
func declared(t *testing.T, text string) *Func {
	words := strings.Fields(text)
	types := parseTypes(strings.Join(words[1:], " "))
	if extension, name, ofExtension := strings.Cut(words[0], "."); ofExtension {
		var args []resolve.Type
		for _, word := range words[1:] {
			args = append(args, resolve.Type(word))
		}
		return OfExtension(extension, name, args).Func(types, value.Of(value.BaseFloat8))
	}
	f, err := Function(words[0], types)
	testkit.Check(t, err)
	return f
}

func callAsBuilt(f *Func, db *catalog.Catalog, args ...value.Value) (value.Value, error) {
	built, err := f.AsBuilt(db)
	if err != nil {
		return value.Null, err
	}
	return built.Eval(args)
}

func refusesMath(err error) bool {
	return err != nil && sqlerr.From(err).Code == sqlerr.FeatureNotSupported && strings.Contains(err.Error(), "fanlight setup --accept math")
}

// databaseWith has one sample, of a build that computes in a given way.
func databaseWith(sample *distanceSample, measure func(a, b value.Point) float64) *catalog.Catalog {
	var results [][]byte
	for _, args := range sample.Calls() {
		var ends [2]value.Point
		for i := range ends {
			ends[i], _ = value.ParsePoint(strings.ReplaceAll(strings.TrimPrefix(string(args[i]), "POINT"), " ", ","))
		}
		results = append(results, byteorder.BigEndian.AppendUint64(nil, math.Float64bits(measure(ends[0], ends[1]))))
	}
	return &catalog.Catalog{Samples: map[string]string{sample.Name: sample.Digest(results)}}
}

// A compiler for ARM may fuse a product with a sum. Each case is a model of such a build.
func TestADistanceHasTheDigitsOfTheDatabasesBuild(t *testing.T) {
	const plane, point, place = "postgis.<-> geometry geometry", "(%v,%v)", "POINT(%v %v)"
	for _, c := range []struct {
		function, format string
		sample           *distanceSample
		measure          func(x, y float64) float64
	}{
		{plane, place, planeSample, func(x, y float64) float64 { return math.Sqrt(float64(x*x) + float64(y*y)) }},
		{plane, place, planeSample, func(x, y float64) float64 { return math.Sqrt(math.FMA(x, x, y*y)) }},
		{plane, place, planeSample, func(x, y float64) float64 { return math.Sqrt(math.FMA(y, y, x*x)) }},
		{"cube.<-> cube cube", point, cubeSample, func(x, y float64) float64 { return math.Sqrt(math.FMA(y, y, x*x)) }},
		{"<-> point point", point, pointSample, func(x, y float64) float64 {
			longer, shorter := max(math.Abs(x), math.Abs(y)), min(math.Abs(x), math.Abs(y))
			return longer * math.Sqrt(math.FMA(shorter/longer, shorter/longer, 1))
		}},
	} {
		db := databaseWith(c.sample, func(a, b value.Point) float64 { return c.measure(b.X-a.X, b.Y-a.Y) })
		for i := 1.0; i <= 200; i++ {
			x, y := i/13, (200-i)/3
			got, err := callAsBuilt(declared(t, c.function), db, value.Text(fmt.Sprintf(c.format, 0, 0)), value.Text(fmt.Sprintf(c.format, x, y)))
			if err != nil || got.Float() != c.measure(x, y) {
				t.Fatalf("%s to %v, %v is %v, %v, want %v", c.function, x, y, got, err, c.measure(x, y))
			}
		}
	}
}

func TestEachDifferingSampleRefusesWhatRestsOnIt(t *testing.T) {
	const spheroid = "postgis.st_distance geography geography bool"
	resting := map[string][]string{
		"math.sinh": {"sinh float8"}, "math.acos": {"asind float8", "acosd float8"},
		"math.exp": {"exp float8"}, "math.log10": {"log float8", "log10 float8"}, "math.atan2": {"atan2 float8 float8", "earthdistance.longitude earth", spheroid},
		"math.cos":   {"cos float8", "earthdistance.ll_to_earth float8 float8", "earthdistance.<@> point point", "postgis.<-> geography geography"},
		"math.asin":  {"asin float8", "earthdistance.earth_distance earth earth"},
		"math.point": {"<-> point point"}, "cube": {"cube.<-> cube cube", "earthdistance.earth_distance earth earth"}, "earthdistance": {"earthdistance.<@> point point"},
		"postgis": {"postgis.st_dwithin geometry geometry float8"}, "postgis.sphere": {"postgis.st_distancesphere geometry geometry", spheroid}, "postgis.spheroid": {spheroid},
	}
	for sample, functions := range resting {
		for _, digest := range []string{"another", catalog.Unsampled} {
			db := &catalog.Catalog{Samples: map[string]string{sample: digest, "math.tan": libm.Digest("tan")}}
			for _, function := range append(functions, "tan float8", "sqrt float8", "exp numeric") {
				spared := function == "tan float8" || function == "sqrt float8" || function == "exp numeric"
				for _, db.Accepted = range []map[string]bool{nil, {"collations": true}, {"math": true}} {
					if _, err := declared(t, function).AsBuilt(db); refusesMath(err) == (spared || db.Accepted["math"]) {
						t.Errorf("with %s as %s and %v accepted, %s gives %v", sample, digest, db.Accepted, function, err)
					}
				}
			}
		}
	}
}

func TestEachFunctionOfTheMathLibraryHasASample(t *testing.T) {
	for _, table := range []map[string]func(float64) float64{libm.Functions, libm.Unbounded} {
		for name := range table {
			if calls := declared(t, name+" float8").digits.math; len(calls) != 1 || !slices.Contains(libm.Sampled(), calls[0]) {
				t.Errorf("%s rests on %q", name, calls)
			}
		}
	}
}

func TestWhatNoLastDigitCanChangeIsServedUnderAnyLibrary(t *testing.T) {
	db := &catalog.Catalog{Samples: map[string]string{"math.power": "another", "math.ln": "another", "math.sin": "another"}}
	const power, within = "power float8 float8", "postgis.st_dwithin geography geography float8 bool"
	here, there := value.Text("POINT(13.4 52.5)"), value.Text("POINT(13.5 52.4)")
	metres, err := roundedOnEarth([]value.Value{here, there})
	testkit.Check(t, err)
	for _, c := range []struct {
		function string
		args     []value.Value
		want     string
	}{
		{power, []value.Value{value.Float8(-2), value.Float8(11)}, "-2048"},
		{power, []value.Value{value.Float8(3), value.Float8(40)}, ""},
		{power, []value.Value{value.Float8(3), value.Float8(-1)}, ""},
		{power, []value.Value{value.Float8(0.1), value.Float8(2)}, ""},
		{within, []value.Value{here, there, value.Float8(metres.Float() + 0.001)}, "t"},
		{within, []value.Value{here, there, value.Float8(metres.Float() - 0.001)}, "f"},
		{within, []value.Value{here, here, value.Float8(0)}, "t"},
		{within, []value.Value{here, there, metres}, ""},
	} {
		if got, err := callAsBuilt(declared(t, c.function), db, c.args...); refusesMath(err) != (c.want == "") || err == nil && got.String() != c.want {
			t.Errorf("%s%v gives %v, %v, want %q", c.function, c.args, got, err, c.want)
		}
	}
	for _, function := range []string{"ts_rank tsvector tsquery int4", "ts_rank_cd tsvector tsquery int4"} {
		rank, vector := declared(t, function), "'a':1,2,3"
		for words := range 200 {
			vector += fmt.Sprintf(" 'w%03d':%d", words, words+4)
			for _, flags := range []int{0, 1, 16, 63} {
				args := []value.Value{value.Text(vector), value.Text("'a'"), integer(flags)}
				want, _ := rank.Eval(args)
				if got, err := callAsBuilt(rank, db, args...); err != nil || got.Float() != want.Float() || got.Float() == 0 {
					t.Fatalf("%s of %d words with %d gives %v, %v, want %v", function, words, flags, got, err, want)
				}
			}
		}
	}
}

func TestVectorsThatCouldNotBeSampledAreRefused(t *testing.T) {
	db := &catalog.Catalog{Samples: map[string]string{"vector": catalog.Unsampled}}
	distance, args := declared(t, "vector.<-> vector vector"), []value.Value{value.Text("[0,0]"), value.Text("[3,4]")}
	if _, err := callAsBuilt(distance, db, args...); !refusesMath(err) {
		t.Errorf("got %v, want a refusal", err)
	}
	db.Accepted = map[string]bool{"math": true}
	if got, err := callAsBuilt(distance, db, args...); err != nil || got.Float() != 5 {
		t.Errorf("once accepted, got %v, %v", got, err)
	}
}
