package workload

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var testSizes = map[string]number{"users": integer(2000), "skew": double(1.5)}

func TestExpressionsComputeAsInPgbench(t *testing.T) {
	for text, want := range map[string]string{
		"1 + 2 * 3":                         "7",
		"(1 + 2) * 3":                       "9",
		"20 - 5 - 3":                        "12",
		":users / 10 / 3":                   "66",
		"-7 / 2":                            "-3",
		"-7 % 3":                            "-1",
		"2 - -3":                            "5",
		"7 / 2.0":                           "3.5",
		":skew * 2e1":                       "30",
		"abs(3 - :users)":                   "1997",
		"least(4, 2, 3) + GREATEST(-1, -5)": "1",
		"least(4, 2.5)":                     "2.5",
		"random(5, 5)":                      "5",
		"random(4.6, 5.4)":                  "5",
		"1 + \\\n 2":                        "3",
		"1 + 2 -- why":                      "3",
	} {
		s, err := parseScript("\\set x "+text+"\nSELECT :x", testSizes)
		if err != nil {
			t.Errorf("%s: %v", text, err)
			continue
		}
		variables, err := s.draw(rand.New(rand.NewPCG(1, 1)), nil)
		if got := s.statements[0].withValues(variables); err != nil || got != "SELECT "+want {
			t.Errorf("%s gives %q, %v, want %s", text, got, err, want)
		}
	}
}

func TestRandomDrawsHaveTheirDistributions(t *testing.T) {
	zipfSum := 1 + math.Pow(2, -1.5) + math.Pow(3, -1.5)
	for text, want := range map[string][]float64{
		"random(-1, 1)":                {1. / 3, 1. / 3, 1. / 3},
		"random_zipfian(-1, 1, :skew)": {1 / zipfSum, math.Pow(2, -1.5) / zipfSum, math.Pow(3, -1.5) / zipfSum},
	} {
		s, err := parseScript("\\set x "+text+"\nSELECT 1", testSizes)
		if err != nil {
			t.Fatal(err)
		}
		const draws = 50_000
		shares, r := make([]float64, 3), rand.New(rand.NewPCG(1, 2))
		for range draws {
			variables, err := s.draw(r, nil)
			if err != nil {
				t.Fatal(err)
			}
			shares[variables[len(variables)-1].n+1] += 1. / draws
		}
		if !cmp.Equal(shares, want, cmp.Comparer(func(a, b float64) bool { return math.Abs(a-b) < 0.01 })) {
			t.Errorf("%s has the shares %v, want %v", text, shares, want)
		}
	}
}

func TestVariablesAreFoundOnlyInCode(t *testing.T) {
	s, err := parseScript(`-- :users; in a comment
\set n 7
BEGIN;
SELECT :n::int, a::users, ':n; it''s', E'\':n', ":n", $f$ :n; $$ $f$, list[1:n], list[2:last] /* :n /* ; */ :n */
FROM t WHERE x = :users;
\set n :n + 1
SELECT :n;COMMIT`, testSizes)
	if err != nil {
		t.Fatal(err)
	}
	variables, err := s.draw(nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, statement := range s.statements {
		got = append(got, statement.withParameters())
	}
	got = append(got, s.statements[2].withValues(variables))
	want := []string{
		"BEGIN",
		`SELECT $1::int, a::users, ':n; it''s', E'\':n', ":n", $f$ :n; $$ $f$, list[1$2], list[2:last] /* :n /* ; */ :n */` + "\nFROM t WHERE x = $3",
		"SELECT $1", "COMMIT", "SELECT 8",
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestBadScriptsNameTheLineAndTheMistake(t *testing.T) {
	for text, want := range map[string]string{
		"\n\\set x :y":                        "line 2: the variable :y is not defined",
		"SELECT 1;\n\nSELECT :y":              "line 3: the variable :y is not defined",
		"\\set x 1 +":                         "ends early",
		"\\set x (1":                          `")" is missing`,
		"\\set x 1 2":                         `unexpected "2"`,
		"\\set x hash(1)":                     "function hash is not part",
		"\\set x random(1)":                   "takes 2 arguments",
		"\\sleep 1 ms":                        `\sleep 1 ms is not part`,
		"-- nothing":                          "no SQL statement",
		"\\set x 1 / 0\nSELECT 1":             "division by zero",
		"\\set x random(2, 1)\nSELECT 1":      "is empty",
		"\\set x 9223372036854775807 + 1\nS":  "out of range",
		"\\set x 4294967296 * 4294967296\nS":  "out of range",
		"\\set x random_zipfian(1, 9, 1)\nS":  "between 1.001 and 1000",
		"\\set x -9223372036854775807 - 2\nS": "out of range",
	} {
		if _, err := parseScript(text, testSizes); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want a mention of %q", text, err, want)
		}
	}
}

func FuzzScript(f *testing.F) {
	f.Add("\\set x least(random(1, :users), 3) % 2\nSELECT :x, $a$ $a$, '/*' /* */;")
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := parseScript(text, testSizes); err == nil && len(s.statements) == 0 {
			t.Error("a script without statements was accepted")
		}
	})
}
