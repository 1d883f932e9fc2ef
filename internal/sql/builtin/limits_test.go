package builtin

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// evaluate calls the overload with a signature on arguments given as text.
func evaluate(t testing.TB, declaration string, texts ...string) (value.Value, error) {
	t.Helper()
	s := parseSignature(declaration)
	f, err := Function(s.name, s.args)
	if s.name == "cast" {
		f, err = Cast(s.args[0], s.results[0], Explicit)
	}
	if err != nil {
		return value.Null, err
	}
	args := make([]value.Value, len(texts))
	for i, text := range texts {
		if args[i], err = value.Parse(s.args[i], text); err != nil {
			t.Fatal(err)
		}
	}
	if err := castAll(args, s.args, f.Args); err != nil {
		return value.Null, err
	}
	return call(f, args...)
}

func TestCostlyCallsAreRefused(t *testing.T) {
	const limit, overflow = sqlerr.ProgramLimitExceeded, sqlerr.NumericValueOutOfRange
	long, deep := strings.Repeat("a", 1<<20), strings.Repeat("[", 9000)+strings.Repeat("]", 9000)
	var manyPlaces, manyWords string
	for i := range 200 {
		manyPlaces += fmt.Sprint(i+1, ",")
	}
	manyPlaces += "201"
	for i := range 1000 {
		manyWords += fmt.Sprintf(" w%d:%s", i, manyPlaces)
	}
	for _, c := range []struct {
		declaration string
		args        []string
		want        sqlerr.Code
	}{
		{"repeat(text, int4)", []string{"ab", "2000000000"}, limit},
		{"lpad(text, int4)", []string{"a", "2000000000"}, limit},
		{"replace(text, text, text)", []string{long, "a", long}, limit},
		{"regexp_replace(text, text, text, text)", []string{long[:1000], "a", long, "g"}, limit},
		{"regexp_replace(text, text, text, text)", []string{long[:100000], "a*b|a", "", "g"}, limit},
		{"~(text, text)", []string{long, "(a|aa){200}b"}, limit},
		{"~(text, text)", []string{"a", "((a{30}){30}){30}"}, "2201B"},
		{"~~(text, text)", []string{long, "%" + long[:1000] + "b"}, limit},
		{"btrim(text, text)", []string{strings.Repeat("é", 1<<18), long + "é"}, limit},
		{"format(text, text)", []string{strings.Repeat("%1$999999s", 100), "a"}, limit},
		{"string_to_array(text, text)", []string{long + long, "a"}, limit},
		{"array_to_string(text[], text)", []string{"{" + strings.Repeat("a,", 100) + "a}", long}, limit},
		{"^(numeric, numeric)", []string{"10", "2000000000"}, overflow},
		{"^(numeric, numeric)", []string{"1.0000001", "2000000000000"}, limit},
		{"ln(numeric)", []string{"1e100000"}, limit},
		{"*(numeric, numeric)", []string{"1e131071", "1e131071"}, overflow},
		{"cast(text) numeric", []string{"1e999999999"}, overflow},
		{"cast(text) numeric", []string{"0x" + strings.Repeat("f", 500000)}, overflow},
		{"cast(text) numeric[]", []string{"{" + strings.Repeat("1e131071,", 1000) + "1}"}, limit},
		{"cast(text) numeric[]", []string{"{" + strings.Repeat("0e-16000,", 2000) + "1}"}, limit},
		{"@>(jsonb, jsonb)", []string{"[1e131000, 2e131000, 1]", "[" + strings.Repeat("1,", 2000) + "1]"}, limit},
		{"cast(text) jsonb", []string{"[" + strings.Repeat("1e131071,", 1000) + "1]"}, limit},
		{"cast(text) jsonb", []string{strings.Repeat("[", 500000)}, "54001"},
		{"cast(json) jsonb", []string{"[" + strings.Repeat("1,", 1<<20) + "1]"}, limit},
		{"jsonb_pretty(jsonb)", []string{deep}, limit},
		{"jsonb_strip_nulls(jsonb)", []string{deep}, limit},
		{"@>(jsonb, jsonb)", []string{"[" + strings.Repeat("0,", 9000) + "1]", "[" + strings.Repeat("1,", 9000) + "1]"}, limit},
		{"to_tsvector(text)", []string{strings.Repeat("1_", 1<<19)}, limit},
		{"to_tsvector(text)", []string{strings.Repeat("<!--", 1<<18)}, limit},
		{"to_tsvector(text)", []string{strings.Repeat("<a '", 1<<18) + "/" + strings.Repeat("./", 1<<19)}, limit},
		{"to_tsvector(text)", []string{long + long + long}, limit},
		{"to_tsquery(text)", []string{strings.Repeat("(", 1<<20)}, limit},
		{"websearch_to_tsquery(text)", []string{strings.Repeat("cat ", 1<<18)}, limit},
		{"websearch_to_tsquery(text)", []string{strings.Repeat(`"`+strings.Repeat("1_", 1000)+`" `, 500)}, limit},
		{"to_tsvector(jsonb)", []string{"[" + strings.Repeat(`"`+strings.Repeat("1_", 1000)+`",`, 500) + "1]"}, limit},
		{"cast(text) tsquery", []string{strings.Repeat("a&", 1<<19) + "a"}, limit},
		{"cast(text) tsvector", []string{strings.Repeat(long[:2000]+"b ", 5000)}, limit},
		{"@@(tsvector, tsquery)", []string{manyWords, strings.Repeat("w:* <0> ", 999) + "w:*"}, limit},
		{"ts_rank_cd(tsvector, tsquery)", []string{manyWords, strings.Repeat("w:* & ", 9) + "x"}, limit},
		{"ts_rank(tsvector, tsquery)", []string{manyWords + " a:" + manyPlaces + " b:" + manyPlaces, "a & b & w:*"}, limit},
		{"ts_headline(text, tsquery)", []string{strings.Repeat("b ", 1<<19), "b"}, limit},
		{"ts_headline(text, tsquery)", []string{"b c", strings.Repeat("(b & c) | ", 40) + "b"}, limit},
		{"word_similarity(text, text)", []string{"aaa", long}, limit},
		{"similarity(text, text)", []string{"a", long + "a"}, limit},
		{"jsonb_path_query_array(jsonb, jsonpath)", []string{deep, "$.**.**.**"}, limit},
		{"@?(jsonb, jsonpath)", []string{"[" + strings.Repeat("0,", 9000) + "0]", "$[*] ? ($[*] > $[*])"}, limit},
		{"@@(jsonb, jsonpath)", []string{"1e900", "$ * $ * $ > 0"}, limit},
		{"@?(jsonb, jsonpath)", []string{"1", "$" + strings.Repeat(` ? (@ like_regex "a{250}")`, 200)}, limit},
		{"cast(text) jsonpath", []string{strings.Repeat("(", 1<<20)}, limit},
	} {
		if _, err := evaluate(t, c.declaration, c.args...); err == nil || sqlerr.From(err).Code != c.want {
			t.Errorf("%s gave %v, want %s", c.declaration, err, c.want)
		}
	}
}

// FuzzFunctions checks that no function panics, breaks its declaration or makes a corrupt value.
func FuzzFunctions(f *testing.F) {
	list, samples := signatures(builtins().funcs), loadSamples(f)
	for i, s := range list {
		texts := [3]string{}
		for j := range min(len(s.args), len(texts)) {
			if choices := samples[sqlName(fuzzType(s.args[j]))]; choices != nil {
				texts[j] = choices[i%len(choices)]
			}
		}
		f.Add(uint(i), texts[0], texts[1], texts[2])
	}
	f.Fuzz(func(t *testing.T, index uint, a, b, c string) {
		s := list[index%uint(len(list))]
		types, args := make([]value.Type, len(s.args)), make([]value.Value, len(s.args))
		for i := range types {
			types[i] = fuzzType(s.args[i])
			if v, err := value.Parse(types[i], [...]string{a, b, c}[i%3]); err == nil {
				args[i] = v
			}
		}
		function, err := Function(s.name, types)
		if err != nil {
			t.Skip(err)
		}
		v, err := call(function, args...)
		if err != nil {
			return
		}
		if err := value.CheckRow(value.NewRow(v)); err != nil || value.CheckText(v.String()) != nil {
			t.Errorf("%s%v gave a corrupt value", s.name, args)
		}
	})
}

func fuzzType(t value.Type) value.Type {
	if t.Base != value.BaseRecord && categoryOf(t) == categoryPseudo {
		t.Base = value.BaseInt4
	}
	return t
}
